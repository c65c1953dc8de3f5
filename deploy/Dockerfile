# From the repository's root: docker build --file deploy/Dockerfile --build-arg LAZYJOIN_COMMIT=$(git rev-parse HEAD) --tag lazyjoin:0.2.0 .
FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
# The context has no .git, so `lazyjoin --version` takes its commit from here.
ARG LAZYJOIN_COMMIT
RUN cargo build --release --locked --package lazyjoin

FROM debian:bookworm-slim
# The certificates are for object storage. The Helm chart reads a node's labels with curl and jq.
# hadolint ignore=DL3008
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates curl jq \
    && rm -rf /var/lib/apt/lists/* \
    && install --directory --owner 10001 --group 10001 /var/lib/lazyjoin
COPY --from=build /src/target/release/lazyjoin /usr/local/bin/
USER 10001:10001
VOLUME /var/lib/lazyjoin
ENTRYPOINT ["lazyjoin"]
CMD ["--help"]
