<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>tv.tiercast</groupId>
    <artifactId>tiercast</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>tiercast-client</artifactId>
  <description>The viewer library.</description>
  <dependencies>
    <dependency>
      <groupId>tv.tiercast</groupId>
      <artifactId>tiercast-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tv.tiercast</groupId>
      <artifactId>tiercast-simulator</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
