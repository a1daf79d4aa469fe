# From the repository's root: docker build -f deploy/Dockerfile -t tidewater .
FROM maven:3-eclipse-temurin-25 AS build
WORKDIR /src
COPY . .
# Only what a node needs: no broker, benchmark or simulator.
RUN mvn -B -q -DskipTests -pl node -am package \
 && rm broker/target/classpath.txt \
 && TIDEWATER_NO_BUILD=1 ./tidewater dist /opt/tidewater

# A JDK and not a JRE, for the sake of jstack and jcmd when a node is stuck.
FROM eclipse-temurin:25-jdk
COPY --from=build /opt/tidewater /opt/tidewater
ENV PATH=/opt/tidewater:$PATH
USER 10001:10001
EXPOSE 7000 8000
# The launcher passes SIGTERM on to the worker, which drains.
ENTRYPOINT ["/opt/tidewater/tidewater"]
CMD ["help"]
