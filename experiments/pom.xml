<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.tidewater</groupId>
  <artifactId>tidewater-experiments</artifactId>
  <version>0.1.0-SNAPSHOT</version>
  <packaging>pom</packaging>
  <description>Builds an experiment with the modules that it needs, and keeps it out of the default build.</description>

  <modules>
    <module>../api</module>
    <module>../engine</module>
    <module>../broker</module>
    <module>../adapters</module>
    <module>base-layer</module>
  </modules>
</project>
