# The least that scrapes Tallyfold and loads the alerts, which expect these jobs' names.
# Remove the job of a program that you do not run.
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

  - job_name: tallyfold-milter
    static_configs:
      - targets: ["127.0.0.1:7404"]

  - job_name: tallyfold-authority
    static_configs:
      - targets: ["127.0.0.1:7405"]
