package com.rivanne.systemtests;

import com.rivanne.client.ClientCredential;
import com.rivanne.configuration.Address;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.Listener;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.file.PathUtils;

/** A small cluster whose second gateway has a directory of its own, as on another machine. */
final class SplitCluster implements AutoCloseable {
  static final String LOCAL_GATEWAY = "gateway-1";
  static final String REMOTE_GATEWAY = "gateway-2";

  final Commands commands;
  final Commands remoteCommands;
  private final ClusterDirectory directory;
  // Nodes started by 'up' would outlive an interrupted test run.
  private final Thread shutdownHook = new Thread(this::stopNodes);

  SplitCluster(Path parentDirectory) {
    directory = new ClusterDirectory(parentDirectory.resolve("cluster"));
    commands = new Commands(directory.root());
    remoteCommands = new Commands(parentDirectory.resolve("remote"));
  }

  void startNodes() throws IOException {
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    commands.runInProcess("init --shards 2 --firms 40").assertSuccess();
    PathUtils.copyDirectory(directory.root(), remoteCommands.clusterDirectory());
    remoteCommands.runInProcess("up", REMOTE_GATEWAY).assertSuccess();
    List<String> localNames =
        new ArrayList<>(ClusterFileReader.readDeployment(directory).getNodeNames());
    localNames.remove(REMOTE_GATEWAY);
    commands.runInProcess("up", localNames.toArray()).assertSuccess();
    PathUtils.deleteDirectory(directory.getNodeDirectory(REMOTE_GATEWAY));
  }

  void waitUntilHealthy() throws IOException, InterruptedException {
    ApiClient api = connectApi(LOCAL_GATEWAY, readCredential("dashboard"));
    Polling.waitForValue(
        "the cluster is healthy",
        () -> api.sendGet("/v1/status").body(),
        status -> status.path("settled_epoch").asLong() > 0 && status.get("problems").isEmpty());
  }

  ClientCredential issueCredential(String name, String options) throws IOException {
    commands.runInProcess("credential " + name + " " + options).assertSuccess();
    return readCredential(name);
  }

  ClientCredential readCredential(String name) throws IOException {
    return ClientCredential.load(directory.getClientCredentialFile(name));
  }

  /** Issues a credential for {@code firm}, which the remote gateway must accept at once. */
  ApiClient connectFirm(int firm) throws IOException {
    return connectApi(REMOTE_GATEWAY, issueCredential("firm-" + firm, "--firms " + firm));
  }

  ApiClient connectApi(String gatewayName, ClientCredential credential) throws IOException {
    return new ApiClient(
        getAddress(gatewayName, Listener.HTTP), credential.authority(), credential.token());
  }

  HttpResponse<String> readMonitoringPage(String nodeName, String path) {
    try (HttpClient http = HttpClient.newHttpClient()) {
      URI uri = URI.create("http://" + getAddress(nodeName, Listener.METRICS) + path);
      return http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    } catch (IOException | InterruptedException exception) {
      throw new AssertionError("cannot read " + path + " of " + nodeName, exception);
    }
  }

  @Override
  public void close() {
    stopNodes();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private Address getAddress(String nodeName, Listener listener) throws IOException {
    Deployment deployment = ClusterFileReader.readDeployment(directory);
    return deployment
        .getAddresses(deployment.getNode(nodeName))
        .listeners()
        .get(listener)
        .advertised();
  }

  private void stopNodes() {
    remoteCommands.runInProcess("down");
    commands.runInProcess("down");
  }
}
