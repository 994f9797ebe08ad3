package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.archive.StaleManifests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The shards' logs decide the firms and instruments, whatever a cluster directory's files say. */
class ListingTest extends UpFixture {
  private Commands bundle;
  private Path bundleFile;

  @BeforeEach
  void startCluster() throws IOException {
    Path instruments =
        Files.writeString(
            directory.resolve("instruments.csv"), "symbol,tick_size\nMSFT,1\nAAPL,1\n");
    commands
        .runInProcess("up --shards 1 --gateways 1 --firms 2 --instruments", instruments)
        .assertSuccess();
    commands.runInProcess("bundle").assertSuccess();
    bundle = new Commands(commands.clusterDirectory().resolve("bundles/operator"));
    bundleFile = bundle.clusterDirectory().resolve("cluster-instruments.csv");
  }

  @Test
  void shouldIgnoreAnAppendedRowAndArchiveTheAddedInstrument() throws IOException {
    Files.writeString(bundleFile, "PLANNED,1,0\n", StandardOpenOption.APPEND);
    var softly = new SoftAssertions();
    softly
        .assertThat(bundle.runInProcess("instrument halt PLANNED").exitCode())
        .as("halt")
        .isEqualTo(2);
    commands.runInProcess("instrument add ACME --tick-size 1").assertSuccess();
    commands
        .runInProcess(
            "replay",
            writeOrderFile("1,a,new,ACME,buy,limit,day,1,1,\n2,a,new,ACME,sell,limit,day,1,1,\n"))
        .assertSuccess();
    assertThat(bundle.runInProcess("credential other --firms 3").assertExitCode(2).stderr())
        .contains("1-2");
    commands.runInProcess("down gateway-1").assertSuccess();
    softly
        .assertThat(bundle.runInProcess("day close 1").assertSuccess().stderr())
        .contains("gateway-1 has not confirmed the close");
    Path archives = directory.resolve("archives");
    bundle.runInProcess("day archive 1", archives).assertSuccess();
    softly
        .assertThat(
            bundle.runInProcess("statement --firm 1 --archive", archives).assertSuccess().stdout())
        .contains("ACME");

    StaleManifests.dropLastInstrument(archives.resolve("day-00001"));
    softly.assertThat(bundle.runInProcess("day verify", archives).stderr()).contains("day repair");
    bundle.runInProcess("day repair", archives).assertSuccess();
    bundle.runInProcess("day verify", archives).assertSuccess();

    Files.writeString(archives.resolve("day-00001/SHA256SUMS"), "");
    softly
        .assertThat(bundle.runInProcess("day verify", archives).stderr())
        .contains("it has no line for");
    commands.runInProcess("down matching-1 matching-2 matching-3").assertSuccess();
    softly.assertThat(bundle.runInProcess("instrument list").exitCode()).as("list").isEqualTo(1);
    softly.assertAll();
  }

  @Test
  void shouldNameAnInstrumentThatIsAddedWhileNetsWaits() throws IOException, InterruptedException {
    commands.runInProcess("down ledger-1 ledger-2 ledger-3").assertSuccess();
    var nets =
        CompletableFuture.supplyAsync(
            () -> bundle.runInProcess("nets --timeout 120 --to-epoch 300"),
            Thread::startVirtualThread);
    commands.runAsProcess("up").assertSuccess();
    commands.runInProcess("instrument add ACME --tick-size 1").assertSuccess();
    commands
        .runInProcess(
            "replay",
            writeOrderFile("1,a,new,ACME,buy,limit,day,1,1,\n2,a,new,ACME,sell,limit,day,1,1,\n"))
        .assertSuccess();

    assertThat(nets.join().assertSuccess().stdout())
        .isEqualTo(commands.runInProcess("nets --to-epoch 300").stdout());
  }

  @Test
  void shouldRefuseAReorderedInstrumentFile() throws IOException, InterruptedException {
    String sortedRows = "symbol,tick_size,shard\nAAPL,1,0\nMSFT,1,0\n";
    String expected = "has AAPL on shard 0 as instrument 0, but shard 0 has MSFT";
    Files.writeString(bundleFile, sortedRows);
    assertThat(bundle.runInProcess("instrument halt AAPL").assertExitCode(1).stderr())
        .contains(expected);

    commands.runInProcess("down gateway-1").assertSuccess();
    Path gatewayBundle = commands.clusterDirectory().resolve("bundles/gateway-1");
    Files.writeString(gatewayBundle.resolve("cluster-instruments.csv"), sortedRows);
    Files.deleteIfExists(gatewayBundle.resolve(".layout"));
    assertThat(
            new Commands(gatewayBundle).runAsProcess("node gateway-1").assertExitCode(1).stderr())
        .contains(expected);
  }
}
