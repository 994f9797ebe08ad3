package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.security.CertificateFiles;
import com.rivanne.orchestration.NodeProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.Test;

/** A host has only its own keys, and only a gateway's key can serve clients. */
class KeyDistributionTest extends UpFixture {
  @Test
  void shouldLetAStandardTlsClientAcceptOnlyGateways() throws Exception {
    commands.runInProcess("init --shards 1 --gateways 1").assertSuccess();
    var files = new CertificateFiles(new ClusterDirectory(commands.clusterDirectory()));
    X509TrustManager client = createTrustManager(files.readCertificate("ca"));

    client.checkServerTrusted(readChain(files, "gateway-1"), "UNKNOWN");
    for (String name : List.of("matching-1", "ledger-1", "operator")) {
      assertThatThrownBy(() -> client.checkServerTrusted(readChain(files, name), "UNKNOWN"), name)
          .isInstanceOf(CertificateException.class)
          .hasMessageContaining("TLS server authentication");
    }
  }

  @Test
  void shouldRestoreOnlyTheKeysOfAHostsOwnNodes() throws Exception {
    Path backup = takeBackupWithRemoteGateway();
    var host = new ClusterDirectory(directory.resolve("host"));
    var operator = new Commands(directory.resolve("operator"));
    // Its nodes are stopped after the test.
    commands = new Commands(host.root());

    commands.runInProcess("restore", backup).assertSuccess();
    operator.runInProcess("restore", backup, "operator").assertSuccess();

    var single = new Commands(directory.resolve("single"));
    single.runInProcess("restore", backup, "matching-1").assertSuccess();
    assertThat(single.clusterDirectory().resolve("node.env"))
        .content()
        .contains("rivanne@matching-1.service");

    Deployment deployment = ClusterFileReader.readDeployment(host);
    List<NodeConfig> nodes = deployment.selectLocalNodes(List.of());
    assertThat(nodes)
        .extracting(NodeConfig::name)
        .contains("gateway-1")
        .doesNotContain("gateway-2");
    assertThat(listCredentialFiles(host))
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(
                    Stream.of("ca.crt", "initial-clients.toml"),
                    nodes.stream()
                        .flatMap(node -> Stream.of(node.name() + ".key", node.name() + ".crt")))
                .toList());
    assertThat(listCredentialFiles(new ClusterDirectory(operator.clusterDirectory())))
        .containsExactlyInAnyOrderElementsOf(
            listCredentialFiles(new ClusterDirectory(backup.resolve("cluster"))));
    for (NodeConfig node : nodes) {
      var _ = new NodeProcesses(host).startNode(node, deployment, List.of(), List.of());
    }
    Polling.waitForValue(
        "every restored node is up",
        () -> operator.runInProcess("status --format json").parseJson().get("nodes"),
        reports ->
            reports.findValuesAsText("state").stream().filter("up"::equals).count()
                == nodes.size());
    long timeoutSeconds = Polling.TIMEOUT.toSeconds();
    operator.runInProcess("audit --timeout", timeoutSeconds).assertSuccess();
    operator
        .runInProcess("backup", directory.resolve("next"), "--timeout", timeoutSeconds)
        .assertSuccess();
    assertThat(operator.readFills()).hasSize(1);

    commands.runInProcess("down ledger-1").assertSuccess();
    var laterOperator = new Commands(directory.resolve("later-operator"));
    laterOperator.runInProcess("restore", backup, "operator").assertSuccess();
    Polling.waitUntil(
        "a new operator's directory reaches the nodes without the first ledger node",
        () -> laterOperator.runInProcess("fills").exitCode() == 0);
  }

  private Path takeBackupWithRemoteGateway() throws IOException {
    commands.runInProcess("up --shards 1 --gateways 2 --firms 10").assertSuccess();
    Path orders =
        writeOrderFile("1,a,new,RV0001,buy,limit,day,1,1,\n2,a,new,RV0001,sell,limit,day,1,1,\n");
    commands
        .runInProcess("replay", orders, "--timeout", Polling.TIMEOUT.toSeconds())
        .assertSuccess();
    commands.runInProcess("down gateway-2").assertSuccess();
    var cluster = new ClusterDirectory(commands.clusterDirectory());
    Deployment deployment = ClusterFileReader.readDeployment(cluster);
    String address =
        '"'
            + deployment
                .getAddresses(deployment.getNode("gateway-2"))
                .nodePort()
                .advertised()
                .toString()
            + '"';
    // A name with an empty label fails to resolve without any query.
    Files.writeString(
        cluster.getConfigFile(),
        Files.readString(cluster.getConfigFile()).replace(address, "\"remote..invalid:7000\""));
    Path backup = directory.resolve("backup");
    commands.runInProcess("backup", backup).assertSuccess();
    commands.runInProcess("down").assertSuccess();
    return backup;
  }

  private static List<String> listCredentialFiles(ClusterDirectory cluster) throws IOException {
    try (Stream<Path> files = Files.list(cluster.getCredentialDirectory())) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> !name.startsWith("."))
          .toList();
    }
  }

  private static X509Certificate[] readChain(CertificateFiles files, String name)
      throws IOException {
    return new X509Certificate[] {files.readCertificate(name)};
  }

  private static X509TrustManager createTrustManager(X509Certificate authority) throws Exception {
    KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
    anchors.load(null, null);
    anchors.setCertificateEntry("authority", authority);
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(anchors);
    return (X509TrustManager) factory.getTrustManagers()[0];
  }
}
