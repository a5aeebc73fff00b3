# Checked with hadolint. It has not been built or run.
#
#     docker build -f deploy/Dockerfile -t tensorkeel:0.2.0 .

FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY Cargo.toml Cargo.lock ./
COPY crates crates
RUN cargo build --release --locked --package tensorkeel

FROM debian:bookworm-slim
# For RDMA. Debian keeps only the newest version of a package.
# hadolint ignore=DL3008
RUN apt-get update && apt-get install --yes --no-install-recommends ibverbs-providers && rm -r /var/lib/apt/lists/*
# For publishing from S3.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /src/target/release/tensorkeel /usr/local/bin/
ENV TENSORKEEL_DATA_DIR=/var/lib/tensorkeel TENSORKEEL_SOCKET=/run/tensorkeel/node.sock
EXPOSE 7420 7421
ENTRYPOINT ["tensorkeel"]
CMD ["node", "--json"]
