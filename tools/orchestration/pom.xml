<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.rivanne</groupId>
    <artifactId>rivanne-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>rivanne-orchestration</artifactId>
  <description>Creates, starts and changes clusters of local processes, and injects faults</description>

  <dependencies>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-server</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-deployment</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-verification</artifactId>
    </dependency>
    <dependency>
      <groupId>commons-io</groupId>
      <artifactId>commons-io</artifactId>
    </dependency>
  </dependencies>
</project>
