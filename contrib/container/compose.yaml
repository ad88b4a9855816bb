# Load the image first: docker load -i dist/tallyfold_*.oci.tar
#
# A follower, and a milter for Postfix:
#   FOLLOW=NETWORK-ID@HOST:PORT/ROSTER docker compose --profile follower up -d
# Or a member, and the milter:
#   docker compose run --rm member join INVITATION --dir /data/node --no-run
#   docker compose --profile member up -d
# Networks count claims by default. In one that counts only stamps, a member's mail counts only if it is a gateway too. Make a source with
# the network's ticket secret (user 65532 must be able to read it),
# have the authorities add its card.json, and start its milter instead:
#   docker compose run --rm -v "$PWD/ticket.secret:/ticket.secret:ro" member keygen --dir /data/source --role source --ticket-secret /ticket.secret
#   docker compose --profile member rm --stop --force milter   # if it runs: both use port 7402
#   docker compose --profile gateway up -d
#
# They share the host's network, so every address is as in the guide: the API on
# 127.0.0.1:7401, the milter on 127.0.0.1:7402, and a member's links on port 7400.
#
# A node has the host's /dev/shm, where a memo tells a restart from a reboot. A container's own is emptied at each restart.
name: tallyfold

x-common: &common
  image: localhost/tallyfold:latest
  pull_policy: never
  network_mode: host
  restart: unless-stopped
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]

services:
  follower:
    <<: *common
    profiles: [follower]
    command: [follow, --dir, /data/follower, "${FOLLOW:-}"]
    volumes: ["data:/data", "/dev/shm:/dev/shm"]

  member:
    <<: *common
    profiles: [member, gateway]
    command: [run, --dir, /data/node]
    volumes: ["data:/data", "/dev/shm:/dev/shm"]

  milter:
    <<: *common
    profiles: [follower, member]
    command: [milter, --state, /data]
    volumes: ["milter:/data"]

  gateway:
    <<: *common
    profiles: [gateway]
    command: [milter, --dir, /member/node, --source, /member/source, --state, /data]
    volumes: ["data:/member:ro", "milter:/data"]

volumes:
  data: # A member's keys are here: back it up.
  milter: # Mail that waits for the node, and the list of mail servers.
