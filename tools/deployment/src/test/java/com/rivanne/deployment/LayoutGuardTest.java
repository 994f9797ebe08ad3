package com.rivanne.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.Listing;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.ClusterFileWriter;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.LayoutGuard;
import com.rivanne.configuration.ListingFiles;
import com.rivanne.console.InputException;
import com.rivanne.deployment.planning.ClusterPlan;
import com.rivanne.deployment.planning.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LayoutGuardTest {
  private static final Listing BOLT_LISTING =
      new Listing(0, List.of(new InstrumentConfig(1, "BOLT", 100, 0)));

  private final Deployment deployment =
      new ClusterPlan(1, 4, 1, 1, List.of(new InstrumentConfig(0, "ACME", 100, 0)))
          .createDeployment(Machine.detectResources());
  private ClusterDirectory directory;

  @BeforeEach
  void createDirectory(@TempDir Path root) {
    directory = new ClusterDirectory(root);
  }

  @Test
  void shouldAcceptARevisionThatIsRecordedWhileItWaitsForTheLock() throws Exception {
    writePlacement(1, List.of(1, 2, 3));
    LayoutGuard.checkLayout(directory);
    String recordedLayout = Files.readString(directory.getLayoutFile());
    Files.delete(directory.getLayoutFile());
    writePlacement(0, List.of(0, 1, 2));
    FutureTask<Void> check =
        new FutureTask<>(
            () -> {
              LayoutGuard.checkLayout(directory);
              return null;
            });

    try (var _ = directory.lockFiles()) {
      Thread thread = Thread.ofPlatform().start(check);
      while (thread.getState() != Thread.State.WAITING && !check.isDone()) {
        Thread.sleep(1);
      }
      writePlacement(1, List.of(1, 2, 3));
      Files.writeString(directory.getLayoutFile(), recordedLayout);
    }

    check.get();
    assertThat(directory.getLayoutFile()).hasContent(recordedLayout);
  }

  @Test
  void shouldRefuseAFileWithAnEarlierRevisionOrAMoveWithinARevision() throws IOException {
    writePlacement(1, List.of(1, 2, 3));
    LayoutGuard.checkLayout(directory);

    for (int revision = 0; revision <= 1; revision++) {
      writePlacement(revision, List.of(0, 1, 2));
      assertThatThrownBy(() -> LayoutGuard.checkLayout(directory))
          .hasMessageContaining("in revision 1; undo the edit");
    }
  }

  @Test
  void shouldAcceptTheRemovalOfAnAppendedRowButNotOfAnInitialRow() throws IOException {
    var instruments = BOLT_LISTING.extendInstruments(deployment.config().instruments());
    ClusterFileWriter.writeDeployment(
        directory, deployment.withConfig(deployment.config().withReferenceData(instruments, 1)));
    checkSymbols("ACME", "BOLT");
    checkSymbols("ACME", "BOLT", "PLANNED");

    checkSymbols("ACME", "BOLT");

    assertThatThrownBy(() -> checkSymbols("ACME")).hasMessageContaining("instrument 1 is BOLT");
  }

  @Test
  void shouldAcceptTheRemovalOfARowThatWasAppendedBeforeTheFirstStart() throws IOException {
    ClusterFileWriter.writeDeployment(directory, deployment);
    checkSymbols("ACME", "PLANNED");

    checkSymbols("ACME");
  }

  @Test
  void shouldAcceptTheRemovalOfARecordedRowOnceTheShardsHaveDeniedIt() throws IOException {
    writeFilesWithoutInitialCount();
    checkSymbols("ACME", "BOLT", "PLANNED");

    LayoutGuard.confirmInstruments(directory, List.of(), 2);

    checkSymbols("ACME", "BOLT");
    assertThatThrownBy(() -> checkSymbols("ACME")).hasMessageContaining("instrument 1 is BOLT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ACME", "=ACME"})
  void shouldRefuseAWrittenInstrumentFileThatIsCutInItsLastRow(String symbol) throws IOException {
    var instruments = List.of(new InstrumentConfig(0, symbol, 2500, 12));
    ClusterFileWriter.writeDeployment(
        directory,
        new ClusterPlan(16, 4, 1, 1, instruments).createDeployment(Machine.detectResources()));
    String text = Files.readString(directory.getInstrumentFile()).stripTrailing();

    for (int length = text.lastIndexOf('\n') + 2; length < text.length(); length++) {
      Files.writeString(directory.getInstrumentFile(), text.substring(0, length));
      assertThatThrownBy(() -> LayoutGuard.checkLayout(directory), "length %d", length)
          .isInstanceOf(InputException.class)
          .hasMessageContaining("line");
    }
    Files.writeString(directory.getInstrumentFile(), text);
    assertThat(ClusterFileReader.readDeployment(directory).config().instruments())
        .isEqualTo(instruments);
  }

  @Test
  void shouldReadAnUnquotedLastCellWithoutALineEndingAsItStands() throws IOException {
    ClusterFileWriter.writeDeployment(directory, deployment);

    Files.writeString(directory.getInstrumentFile(), "symbol,tick_size\nACME,0.2");

    assertThat(ClusterFileReader.readDeployment(directory).config().instruments())
        .containsExactly(new InstrumentConfig(0, "ACME", 2000, 0));
  }

  @Test
  @ExpectedToFail(
      value = "An instrument file needs no final line ending",
      withExceptions = AssertionError.class)
  void shouldRefuseAnInstrumentFileThatIsTruncatedInItsLastCell() throws IOException {
    ClusterFileWriter.writeDeployment(directory, deployment);

    // The whole row was ACME,0.25.
    Files.writeString(directory.getInstrumentFile(), "symbol,tick_size\nACME,0.2");

    assertThatThrownBy(() -> ClusterFileReader.readDeployment(directory))
        .isInstanceOf(InputException.class);
  }

  @Test
  void shouldRequireAnAddedRowOnceANodeHasStartedWithIt() throws IOException {
    ClusterFileWriter.writeDeployment(directory, deployment);
    checkSymbols("ACME");
    ListingFiles.recordListing(directory, BOLT_LISTING);

    checkSymbols("ACME");
    checkSymbols("ACME", "PLANNED");
    checkSymbols("ACME", "BOLT");

    assertThatThrownBy(() -> checkSymbols("ACME")).hasMessageContaining("instrument 1 is BOLT");
  }

  @Test
  void shouldDropRecordedRowsThatTheAdditionsOfTheShardsContradict() throws IOException {
    writeFilesWithoutInitialCount();
    checkSymbols("ACME", "PLANNED", "LATER");
    ClusterFileWriter.writeDeployment(directory, deployment);

    ListingFiles.recordListing(directory, BOLT_LISTING);

    LayoutGuard.checkLayout(directory);
    assertThatThrownBy(() -> checkSymbols("ACME")).hasMessageContaining("instrument 1 is BOLT");
  }

  @Test
  void shouldLearnTheInitialCountOfAnEarlierReleaseFromTheShards() throws IOException {
    writeFilesWithoutInitialCount();
    checkSymbols("ACME", "BOLT");

    LayoutGuard.confirmInstruments(directory, BOLT_LISTING.instruments(), 2);

    assertThat(ClusterFileReader.readInitialInstrumentCount(directory)).hasValue(1);
  }

  private void writeFilesWithoutInitialCount() throws IOException {
    ClusterFileWriter.writeDeployment(directory, deployment);
    String text = Files.readString(directory.getConfigFile());
    Files.writeString(
        directory.getConfigFile(), text.replace("initial_instrument_count = 1\n", ""));
  }

  private void checkSymbols(String... symbols) throws IOException {
    Files.writeString(
        directory.getInstrumentFile(),
        "symbol,tick_size\n" + String.join(",0.01\n", symbols) + ",0.01\n");
    LayoutGuard.checkLayout(directory);
  }

  private void writePlacement(int revision, List<Integer> nodeIds) throws IOException {
    ClusterConfig config = deployment.config();
    ClusterFileWriter.writeDeployment(
        directory,
        deployment.withConfig(config.withTopology(revision, config.nodes(), List.of(nodeIds))));
  }
}
