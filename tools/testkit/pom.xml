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
  <artifactId>tandem-testkit</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.tandemlog</groupId>
      <artifactId>tandem-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tandemlog</groupId>
      <artifactId>tandem-client</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- The tests have only the JVM options that the manual names. -->
          <argLine>--enable-native-access=ALL-UNNAMED</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
