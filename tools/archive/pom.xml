<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.rivanne</groupId>
    <artifactId>rivanne-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>rivanne-archive</artifactId>
  <description>Archives of closed trading days, and backups</description>

  <dependencies>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-audit</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-recovery</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-history</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-settlement</artifactId>
    </dependency>
  </dependencies>
</project>
