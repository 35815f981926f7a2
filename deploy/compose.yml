# Three relays and Prometheus on one machine, for trying things out. They share one volume, the
# authority's key included, as real relays must not.
#
#   docker compose -f deploy/compose.yml up -d
#   docker compose -f deploy/compose.yml run --rm tool admin status
#   docker compose -f deploy/compose.yml run --rm tool invite ada
#   docker compose -f deploy/compose.yml run --rm tool enrol CODE
#
# After a stop, earlier invitations wait for `tool admin resume`.
name: hawser

x-hawser: &hawser
  image: hawser
  pull_policy: never
  volumes: ["hawser:/hawser"]

x-relay: &relay
  <<: *hawser
  depends_on:
    init: { condition: service_completed_successfully }
  restart: on-failure
  stop_grace_period: 15s

services:
  init:
    <<: *hawser
    build: { context: .., dockerfile: deploy/Dockerfile }
    entrypoint: [sh, -ec]
    command:
      - |
        [ ! -e federation.toml ] || exit 0
        hawser init . --name compose --node relay-1,local,relay-1:7400 \
          --node relay-2,local,relay-2:7410 --node relay-3,local,relay-3:7420
        sed -i 's/^open_metrics = false/open_metrics = true/' nodes/*/relay.toml
  relay-1:
    <<: *relay
    command: relay --config nodes/relay-1/relay.toml
  relay-2:
    <<: *relay
    command: relay --config nodes/relay-2/relay.toml
  relay-3:
    <<: *relay
    command: relay --config nodes/relay-3/relay.toml
  tool:
    <<: *hawser
    profiles: [tool]
    environment: { HOME: /hawser/home }
  prometheus:
    image: prom/prometheus:v2.53.0
    volumes: ["./prometheus:/etc/prometheus:ro"]
    ports: ["127.0.0.1:9090:9090"]

volumes:
  hawser:
