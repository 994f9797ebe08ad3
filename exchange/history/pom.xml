<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.rivanne</groupId>
    <artifactId>rivanne-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>rivanne-history</artifactId>
  <description>Event log and duplicate index of a shard</description>

  <dependencies>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-collections</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-cluster</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-replication</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-testkit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-replication-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
