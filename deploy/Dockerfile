# From the top of the repository: docker build -f deploy/Dockerfile -t hawser .
FROM rust:1-bookworm AS build
WORKDIR /src
COPY . .
RUN make web && cargo build --release --locked -p hawser-cli && strip target/release/hawser

FROM debian:bookworm-slim
RUN useradd --system --uid 7400 hawser && install -d -o hawser /hawser
# Push services are verified against these.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /src/target/release/hawser /usr/local/bin/
COPY --from=build /src/web/dist /usr/local/share/hawser/web
USER hawser
WORKDIR /hawser
EXPOSE 7400 7400/udp 7401 7402
ENTRYPOINT ["hawser"]
CMD ["relay", "--config", "relay.toml"]
