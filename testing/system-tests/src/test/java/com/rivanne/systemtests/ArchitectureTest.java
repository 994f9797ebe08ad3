package com.rivanne.systemtests;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathFactory;
import javax.xml.xpath.XPathNodes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.w3c.dom.Document;
import org.w3c.dom.Node;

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
              "com.rivanne.configuration..",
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

  private static final Path PROJECT_DIRECTORY = Path.of("../..");
  private static final List<String> LAYERS =
      List.of("common", "consensus", "exchange", "tools", "testing");

  /** Main code compiles against these dependencies alone, so the order holds for imports too. */
  @ParameterizedTest
  @MethodSource("listModules")
  void shouldDependOnNoHigherLayer(Path module) throws Exception {
    List<String> allowedArtifacts =
        listModules().stream()
            .filter(other -> getLayerIndex(other) <= getLayerIndex(module))
            .map(other -> "rivanne-" + other.getFileName())
            .toList();

    assertThat(
            queryPom(module, "//dependency[groupId='com.rivanne'][not(scope='test')]/artifactId"))
        .isSubsetOf(allowedArtifacts);
  }

  @ParameterizedTest
  @MethodSource("listModules")
  void shouldNamePackagesAfterTheirModule(Path module) throws Exception {
    Path sourceDirectory = PROJECT_DIRECTORY.resolve(module).resolve("src/main/java");
    String name = module.getFileName().toString();

    assertThat(queryPom(module, "/project/artifactId")).containsExactly("rivanne-" + name);
    if (Files.exists(sourceDirectory)) {
      Path packageDirectory = sourceDirectory.resolve("com/rivanne/" + name.replace("-", ""));
      try (Stream<Path> files = Files.walk(sourceDirectory)) {
        assertThat(files.filter(Files::isRegularFile))
            .allMatch(file -> file.startsWith(packageDirectory));
      }
    }
  }

  @Test
  void shouldHaveNoCycleBetweenModules() {
    slices().matching("com.rivanne.(*)..").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void shouldHaveNoCycleBetweenPackages() {
    slices().matching("com.rivanne.(**)").should().beFreeOfCycles().check(PRODUCT);
  }

  /** The readers and rules of earlier releases' stored data gain no users in other packages. */
  @Test
  void shouldKeepLegacyClassesPackagePrivate() {
    noClasses().that().haveSimpleNameStartingWith("Legacy").should().bePublic().check(PRODUCT);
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

  /** In particular, the audit shares no code with netting, nor the checker with any server. */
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
          web,            codec|protocol|transport|replicationapi|cluster|client|gateway|operator|orderfields
          orderfields,    protocol|client
          audit,          codec|protocol|transport|replicationapi|cluster|operator
          recovery,       codec|protocol|transport|replicationapi|cluster|operator|settlement
          verification,   codec|protocol|transport|client
          console,        console
          collections,    protocol
          settlement,     codec|protocol|replicationapi|cluster|storage
          replication,    codec|transport|replicationapi|storage|raft
          history,        codec|protocol|transport|replicationapi|cluster|storage|replication|collections
          matching,       codec|protocol|transport|cluster|storage|replication|history|settlement|collections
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

  /** A firm's program may import both packages with a wildcard. */
  @Test
  void shouldShareNoClassNameBetweenTheClientAndTheProtocol() {
    assertThat(listClassNames("com.rivanne.client"))
        .isNotEmpty()
        .doesNotContainAnyElementsOf(listClassNames("com.rivanne.protocol"));
  }

  private static List<String> listClassNames(String packageName) {
    return PRODUCT.getPackage(packageName).getClasses().stream()
        .filter(type -> type.isTopLevelClass() && type.getModifiers().contains(JavaModifier.PUBLIC))
        .map(JavaClass::getSimpleName)
        .toList();
  }

  private static List<Path> listModules() throws Exception {
    return queryPom(Path.of(""), "/project/modules/module").stream().map(Path::of).toList();
  }

  private static int getLayerIndex(Path module) {
    String layer = module.getName(0).toString();
    assertThat(LAYERS).contains(layer);
    return LAYERS.indexOf(layer);
  }

  private static List<String> queryPom(Path module, String expression) throws Exception {
    Document pom =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(PROJECT_DIRECTORY.resolve(module).resolve("pom.xml").toFile());
    XPathNodes nodes =
        XPathFactory.newInstance().newXPath().evaluateExpression(expression, pom, XPathNodes.class);
    return StreamSupport.stream(nodes.spliterator(), false).map(Node::getTextContent).toList();
  }
}
