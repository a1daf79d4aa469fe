<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tidewater</groupId>
    <artifactId>tidewater</artifactId>
    <version>0.3.0-SNAPSHOT</version>
  </parent>
  <artifactId>tidewater-promises</artifactId>
  <description>
    The outside check of the promises. This module only compiles and lints it: check.sh compiles it again, against the build that it judges.
  </description>

  <properties>
    <!-- The launcher takes a module that lists its class path for a part of the distribution. -->
    <mdep.skip>true</mdep.skip>
  </properties>

  <dependencies>
    <dependency>
      <!-- For the check's jobs. It must depend on no other part of Tidewater. -->
      <groupId>dev.tidewater</groupId>
      <artifactId>tidewater-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka-clients</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.gaul</groupId>
      <artifactId>s3proxy</artifactId>
    </dependency>
  </dependencies>

  <build>
    <sourceDirectory>src</sourceDirectory>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <configuration>
          <!-- These are later versions of a class in almanac/1, for upgrades. -->
          <excludes>
            <exclude>almanac/2/**</exclude>
            <exclude>almanac/3/**</exclude>
          </excludes>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
