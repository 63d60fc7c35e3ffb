# Every role of Tidepool in one image. Run etcd from the etcd project's image.
# From the repository's root:
#   ./dev package --only tarball
#   docker build --file deploy/docker/Dockerfile --tag tidepool:0.1.0 dist
FROM debian:12-slim

RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 7400 --user-group tidepool

ADD tidepool-*.tar.gz /opt/
RUN ln --symbolic /opt/tidepool-* /opt/tidepool

ENV PATH=/opt/tidepool/bin:$PATH SSL_CERT_FILE=/etc/ssl/certs/ca-certificates.crt
USER 7400:7400
ENTRYPOINT ["tidepool"]
CMD ["--help"]
