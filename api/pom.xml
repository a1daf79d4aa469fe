<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tidewater</groupId>
    <artifactId>tidewater</artifactId>
    <version>0.3.0-SNAPSHOT</version>
  </parent>
  <artifactId>tidewater-api</artifactId>
  <description>What a job's author imports. Java 17, no dependencies.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>
</project>
