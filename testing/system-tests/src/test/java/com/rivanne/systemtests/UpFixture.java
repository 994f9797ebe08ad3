package com.rivanne.systemtests;

import com.fasterxml.jackson.databind.JsonNode;
import com.rivanne.client.ClientCredential;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.Listener;
import com.rivanne.storage.local.SyncRecordSegments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** The base of the tests that create their cluster with {@code up}, as a user does. */
abstract class UpFixture {
  @TempDir Path directory;
  Commands commands;

  // Nodes started by 'up' would outlive an interrupted test run.
  private final Thread shutdownHook = new Thread(() -> commands.runInProcess("down"));

  @BeforeEach
  void setUpCommands() {
    commands = new Commands(directory.resolve("cluster"));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  @AfterEach
  void stopCluster() {
    commands.runInProcess("down");
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  /** Deletes the nodes' sync records, which is all that a reboot changes for a stopped node. */
  void rebootMachine() throws IOException {
    SyncRecordSegments.deleteRecords(path -> path.startsWith(commands.clusterDirectory()));
  }

  Path writeOrderFile(String rows) throws IOException {
    return writeOrderFile(directory, rows);
  }

  static Path writeOrderFile(Path directory, String rows) throws IOException {
    String header =
        "firm,client_order_id,action,instrument,side,type,time_in_force,price,quantity,"
            + "original_client_order_id\n";
    return Files.writeString(Files.createTempFile(directory, "orders", ".csv"), header + rows);
  }

  /** {@code leaderPointer} is the JSON pointer of its name in the status. */
  void killLeader(String leaderPointer) throws InterruptedException {
    JsonNode status =
        Polling.waitForValue(
            leaderPointer + " is known",
            () -> commands.runInProcess("status --format json").parseJson(),
            found -> found.at(leaderPointer).isTextual());
    for (JsonNode node : status.get("nodes")) {
      if (node.get("name").equals(status.at(leaderPointer))) {
        ProcessHandle.of(node.get("pid").asLong()).orElseThrow().destroyForcibly();
      }
    }
  }

  ApiClient connectApi(String firms) throws IOException {
    commands.runInProcess("credential firms-" + firms + " --firms " + firms).assertSuccess();
    var cluster = new ClusterDirectory(commands.clusterDirectory());
    var credential = ClientCredential.load(cluster.getClientCredentialFile("firms-" + firms));
    Deployment deployment = ClusterFileReader.readDeployment(cluster);
    var listeners = deployment.getAddresses(deployment.getNode("gateway-1")).listeners();
    return new ApiClient(
        listeners.get(Listener.HTTP).advertised(), credential.authority(), credential.token());
  }

  String readOutput(String command) {
    return commands.runInProcess(command).assertSuccess().stdout();
  }
}
