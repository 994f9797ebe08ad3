<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.rivanne</groupId>
    <artifactId>rivanne-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>rivanne-collections</artifactId>
  <description>Pools of fixed-size records in primitive arrays</description>

  <dependencies>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-protocol</artifactId>
    </dependency>
  </dependencies>
</project>
