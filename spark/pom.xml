<?xml version="1.0" encoding="UTF-8"?>
<!--
  Builds target/lazyjoin-spark.jar, the Spark plugin with the `lazyjoin` binary inside:

      cargo build -r && mvn -f spark package

  `pip install ./python` builds it without the binary, which `lazyjoin.spark.jar()` adds.
  The jar has no dependencies of its own: Spark, Delta and
  Iceberg are the user's, and the last two may be absent.
-->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.lazyjoin</groupId>
  <artifactId>lazyjoin-spark_2.13</artifactId>
  <version>0.2.0</version>

  <properties>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <!-- The folder that holds the binary, and the one to build in. -->
    <lazyjoin.binaries>${project.basedir}/../target/release</lazyjoin.binaries>
    <lazyjoin.target>${project.basedir}/target</lazyjoin.target>
  </properties>

  <dependencies>
    <!-- The oldest Spark that the jar serves. The tests run it on the newest too. -->
    <dependency>
      <groupId>org.apache.spark</groupId>
      <artifactId>spark-sql_2.13</artifactId>
      <version>4.1.4</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>io.delta</groupId>
      <artifactId>delta-spark_4.1_2.13</artifactId>
      <version>4.4.1</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.iceberg</groupId>
      <artifactId>iceberg-spark-runtime-4.1_2.13</artifactId>
      <version>1.12.0</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>

  <build>
    <finalName>lazyjoin-spark</finalName>
    <directory>${lazyjoin.target}</directory>
    <sourceDirectory>src</sourceDirectory>
    <resources>
      <resource>
        <directory>resources</directory>
      </resource>
      <resource>
        <directory>${lazyjoin.binaries}</directory>
        <targetPath>io/lazyjoin/spark</targetPath>
        <includes>
          <include>lazyjoin</include>
        </includes>
      </resource>
    </resources>
    <plugins>
      <plugin>
        <groupId>net.alchim31.maven</groupId>
        <artifactId>scala-maven-plugin</artifactId>
        <version>4.10.0</version>
        <executions>
          <execution>
            <goals>
              <goal>compile</goal>
            </goals>
          </execution>
        </executions>
        <configuration>
          <scalaVersion>2.13.17</scalaVersion>
          <recompileMode>all</recompileMode>
          <checkMultipleScalaVersions>false</checkMultipleScalaVersions>
          <args>
            <arg>-release:17</arg>
            <arg>-deprecation</arg>
            <arg>-feature</arg>
            <arg>-Wunused:imports,privates,locals</arg>
            <arg>-Werror</arg>
          </args>
        </configuration>
      </plugin>
      <!-- The tests fetch Delta, Iceberg and Spark's own queries with this. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>2.8</version>
      </plugin>
      <!-- Only `mvn spotless:apply` and `mvn spotless:check` run this. -->
      <plugin>
        <groupId>com.diffplug.spotless</groupId>
        <artifactId>spotless-maven-plugin</artifactId>
        <version>2.44.5</version>
        <configuration>
          <scala>
            <includes>
              <include>src/**/*.scala</include>
            </includes>
            <scalafmt>
              <version>3.8.1</version>
              <file>${project.basedir}/.scalafmt.conf</file>
            </scalafmt>
          </scala>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
