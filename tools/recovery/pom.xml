<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.rivanne</groupId>
    <artifactId>rivanne-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>rivanne-recovery</artifactId>
  <description>Recovers a group that has lost its majority</description>

  <dependencies>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-operator</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-settlement</artifactId>
    </dependency>
  </dependencies>
</project>
