# The least that scrapes a node and loads the alerts, which expect this job's name.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tallyfold
    static_configs:
      - targets: ["127.0.0.1:7401"]
    # If the node has an api_token_file:
    # authorization:
    #   credentials_file: /etc/prometheus/tallyfold.token
