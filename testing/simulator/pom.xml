<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tandemlog</groupId>
    <artifactId>tandem-parent</artifactId>
    <version>0.2.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tandem-simulator</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.tandemlog</groupId>
      <artifactId>tandem-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tandemlog</groupId>
      <artifactId>tandem-storage</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>io.tandemlog</groupId>
      <artifactId>tandem-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tandemlog</groupId>
      <artifactId>tandem-checker</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tandemlog</groupId>
      <artifactId>tandem-examples</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>runtime</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- Collects the class path of bin/simulate. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.8.1</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
