# Builds an image from the release archive: docker build -f packaging/Dockerfile -t tandem:0.3.1 dist
FROM eclipse-temurin:25-jre-noble
ARG ARCHITECTURE=x86_64
ARG VERSION=0.3.1
ADD tandem-${VERSION}-linux-${ARCHITECTURE}.tar.gz /opt/
# The first command creates the AOT cache, which the user tandem cannot write.
RUN ln -s "/opt/tandem-${VERSION}/bin/tandem" /usr/local/bin/tandem \
  && tandem --version \
  && useradd --uid 10001 --user-group --no-create-home tandem \
  && install -d -o tandem -g tandem -m 700 /var/lib/tandem
USER 10001:10001
ENV TANDEM_DATA_DIR=/var/lib/tandem
EXPOSE 7400 8400
ENTRYPOINT ["tandem"]
CMD ["server"]
