<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tandemlog</groupId>
    <artifactId>tandem-parent</artifactId>
    <version>0.3.1</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tandem-server</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.tandemlog</groupId>
      <artifactId>tandem-archive</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tandemlog</groupId>
      <artifactId>tandem-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tandemlog</groupId>
      <artifactId>tandem-raft</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tandemlog</groupId>
      <artifactId>tandem-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.protobuf</groupId>
      <artifactId>protobuf-java</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <!-- TLS in native code. Without it, or on another platform, Netty uses the JDK's. -->
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-tcnative-boringssl-static</artifactId>
      <classifier>${netty.classifier}</classifier>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>io.tandemlog</groupId>
      <artifactId>tandem-storage</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
