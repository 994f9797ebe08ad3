package com.rivanne.systemtests;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The direction of module dependencies, and what keeps the simulation deterministic. */
class ArchitectureTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("com.rivanne")
          .that(resideOutsideOfPackages("com.rivanne.testkit.."));

  /** Everything that a node runs, but for the real network and disk behind their interfaces. */
  private static final JavaClasses DETERMINISTIC =
      PRODUCT.that(
          resideOutsideOfPackages(
              "com.rivanne.cli..",
              "com.rivanne.client..",
              "com.rivanne.console..",
              "com.rivanne.deployment..",
              "com.rivanne.fix..",
              "com.rivanne.load..",
              "com.rivanne.orchestration..",
              "com.rivanne.server..",
              "com.rivanne.web..",
              "com.rivanne.verification..",
              "com.rivanne.storage.local..",
              "com.rivanne.transport.netty.."));

  @Test
  void shouldHaveNoCycleBetweenModules() {
    slices().matching("com.rivanne.(*)..").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void shouldHaveNoCycleBetweenPackages() {
    slices().matching("com.rivanne.(**)").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void shouldParseCommandLinesOnlyInCli() {
    noClasses()
        .that()
        .resideOutsideOfPackage("com.rivanne.cli..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("picocli..")
        .check(PRODUCT);
  }

  /** Consensus depends on no module of the exchange, and declares none of its concepts either. */
  @Test
  void shouldKeepTheExchangeOutOfConsensus() {
    String conceptPattern =
        "(?i).*(shard|ledger|gateway|(?<!con)firm|instrument|fill|epoch|settle).*";
    noClasses()
        .that()
        .resideInAnyPackage(
            "com.rivanne.raft..",
            "com.rivanne.storage..",
            "com.rivanne.replication..",
            "com.rivanne.replicationapi..")
        .should()
        .accessTargetWhere(
            describe(
                "a member of the project whose full name matches " + conceptPattern,
                access ->
                    access.getTargetOwner().getName().startsWith("com.rivanne.")
                        && access.getTarget().getFullName().matches(conceptPattern)))
        .check(PRODUCT);
  }

  /** In particular, the audit in {@code operator} can share no code with netting. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          codec,          codec
          transport,      codec
          protocol,       codec
          raft,           codec
          storage,        codec
          client,         codec|protocol|transport
          replicationapi, codec|transport
          cluster,        codec|protocol|transport|replicationapi
          load,           codec|protocol|transport|client
          fix,            codec|protocol|transport|client
          gateway,        codec|protocol|transport|replicationapi|cluster
          operator,       codec|protocol|transport|replicationapi|cluster
          web,            codec|protocol|transport|replicationapi|cluster|client|gateway|operator
          console,        codec|protocol|replicationapi|cluster
          settlement,     codec|protocol|replicationapi|cluster|storage
          replication,    codec|transport|replicationapi|storage|raft
          history,        codec|protocol|transport|replicationapi|cluster|storage|replication
          matching,       codec|protocol|transport|cluster|storage|replication|history|settlement
          """)
  void shouldDependOnlyOnLowerModules(String module, String allowedModules) {
    noClasses()
        .that()
        .resideInAPackage("com.rivanne." + module + "..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("com\\.rivanne\\.(?!(" + module + "|" + allowedModules + ")\\.).*")
        .check(PRODUCT);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          clock,      java.time.(Clock|InstantSource)|java.util.(Date|Calendar)
          thread,     java.lang.Thread|java.util.Timer|java.util.concurrent.locks.LockSupport
          thread,     java.util.concurrent.(Executors|ForkJoinPool|.*ThreadPoolExecutor)
          socket,     (java.net|javax.net|java.nio.channels|io.netty)[.].*
          file,       java.nio.file.(?!.*Exception).*|java.io.(File.*|RandomAccessFile)
          randomness, java.util.concurrent.ThreadLocalRandom|java.security.SecureRandom
          """)
  void shouldUseNoSystemResourceInDeterministicCode(String resource, String classPattern) {
    noClasses()
        .should()
        .dependOnClassesThat()
        .haveNameMatching(classPattern)
        .because("the simulator must control every " + resource + " API")
        .check(DETERMINISTIC);
  }

  @Test
  void shouldCallNoNondeterministicMethodInDeterministicCode() {
    Set<String> methodNames =
        Set.of(
            "nanoTime",
            "currentTimeMillis",
            "now",
            "random",
            "randomUUID",
            "identityHashCode",
            "parallel",
            "parallelStream",
            "orTimeout",
            "delayedExecutor");
    noClasses()
        .should()
        .accessTargetWhere(
            describe(
                "a JDK method in " + methodNames,
                access ->
                    access.getTargetOwner().getName().startsWith("java.")
                        && methodNames.contains(access.getName())))
        .check(DETERMINISTIC);
  }

  @Test
  void shouldHaveNoMutableStaticFieldInDeterministicCode() {
    fields().that().areStatic().should().beFinal().check(DETERMINISTIC);
  }
}
