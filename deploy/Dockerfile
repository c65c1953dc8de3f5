# From the repository's root: docker build --file deploy/Dockerfile --tag lazyjoin:0.1.0 .
# Checked by hadolint only. No test builds it.
FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --release --locked --package lazyjoin && strip target/release/lazyjoin

FROM debian:bookworm-slim
# For S3 over HTTPS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /src/target/release/lazyjoin /usr/local/bin/
RUN install --directory --owner 10001 --group 10001 /var/lib/lazyjoin
USER 10001:10001
VOLUME /var/lib/lazyjoin
ENTRYPOINT ["lazyjoin"]
CMD ["--help"]
