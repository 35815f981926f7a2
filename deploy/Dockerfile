# From the top of the repository: docker build -f deploy/Dockerfile -t hawser .
FROM rust:1-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --release --locked -p hawser-cli

FROM debian:bookworm-slim
RUN useradd --system --uid 7400 hawser && install -d -o hawser /hawser
# Push services are verified against these.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /src/target/release/hawser /usr/local/bin/
USER hawser
WORKDIR /hawser
EXPOSE 7400 7400/udp 7401 7402
ENTRYPOINT ["hawser"]
CMD ["relay", "--config", "relay.toml"]
