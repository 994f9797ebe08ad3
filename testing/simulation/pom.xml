<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.rivanne</groupId>
    <artifactId>rivanne-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>rivanne-simulation</artifactId>
  <description>The whole cluster under a seed</description>

  <dependencies>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-node</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-client</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-verification</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-recovery</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-operator</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-archive</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-testkit</artifactId>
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
    <dependency>
      <groupId>com.rivanne</groupId>
      <artifactId>rivanne-fix</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
