package com.rivanne.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.rivanne.archive.Archiver;
import com.rivanne.archive.DayArchive;
import com.rivanne.archive.DayCommands;
import com.rivanne.archive.backup.Backup;
import com.rivanne.archive.backup.BackupWriter;
import com.rivanne.client.Request;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.statement.StatementReader;
import com.rivanne.protocol.Side;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.testkit.disk.MemoryDisk;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.provider.MethodSource;

/** Damages an archive and a backup, with the inputs of {@link DataFileFuzzTest}. */
class ArchiveFuzzTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private static MemoryDisk.Image archiveImage;
  private static MemoryDisk.Image backupImage;

  @BeforeAll
  static void writeValidFiles() {
    MinimalCluster cluster = new MinimalCluster();
    cluster.awaitValue(
        cluster
            .logOn(MinimalCluster.FIRST_FIRM_TOKEN)
            .submitRequest(Request.createMarketOrder(1, "a", "RV", Side.BUY, 1)));
    OperatorSession session = cluster.createOperatorSession();
    ClusterHistory history = new ClusterHistory(session, TIMEOUT);
    cluster.awaitValue(new DayCommands(history).closeDay(1, 0));

    MemoryDisk disk = new MemoryDisk(1);
    cluster.awaitValue(
        new BackupWriter(session, disk.getRoot(), session.getEventLoop(), TIMEOUT, 1 << 20)
            .writeBackup());
    backupImage = disk.captureImage();

    disk.wipeFiles();
    var calendar = cluster.awaitValue(history.getLedger().readCalendar()).calendar();
    cluster.awaitValue(
        new Archiver(history, session.getEventLoop(), 1).archiveNextDay(calendar, disk.getRoot()));
    archiveImage = disk.captureImage();
  }

  @MethodSource("com.rivanne.fuzz.DataFileFuzzTest#createDamage")
  @FuzzTest
  void shouldReadSameArchiveOrReportCorruption(byte[] input) {
    assertSameOrCorrupt(archiveImage, input, root -> readTrades(openArchive(root)));
    assertSameOrCorrupt(
        archiveImage, input, root -> openArchive(root).verifyContents(1).join().isPassed());
  }

  @MethodSource("com.rivanne.fuzz.DataFileFuzzTest#createDamage")
  @FuzzTest
  void shouldRestoreSameFilesOrReportCorruption(byte[] input) {
    assertSameOrCorrupt(backupImage, input, root -> restoreGroup(root, 0));
    assertSameOrCorrupt(
        backupImage, input, root -> restoreGroup(root, ClusterConfig.LEDGER_GROUP_ID));
  }

  private static void assertSameOrCorrupt(
      MemoryDisk.Image image, byte[] input, Function<Directory, Object> reader) {
    Object expected = reader.apply(DataFileFuzzTest.damageFiles(image, new byte[0]));
    try {
      assertThat(reader.apply(DataFileFuzzTest.damageFiles(image, input))).isEqualTo(expected);
    } catch (CorruptDataException _) {
      // The specified refusal.
    } catch (CompletionException exception) {
      assertThat(exception).rootCause().isInstanceOf(CorruptDataException.class);
    }
  }

  private static DayArchive openArchive(Directory root) {
    return new DayArchive(root.openSubdirectory(DayArchive.getDirectoryName(1)), Runnable::run);
  }

  private static List<Object> readTrades(DayArchive archive) {
    var shard = archive.getShard(0);
    var selection = new FillSelection(FillSelection.ANY, 1, true);
    var fills = shard.readFills(0, shard.readHead().join().lastSequence(), selection).join();
    var statement =
        new StatementReader(archive).readStatement(1, archive.readSettledRange().join());
    return List.of(
        HexFormat.of().formatHex(Seeds.encodeBytes(fills::writeTo)), statement.join().lines());
  }

  private static List<String> restoreGroup(Directory root, int groupId) {
    MemoryDisk target = new MemoryDisk(1);
    Backup.findBackup(root).restoreGroup(groupId, new SnapshotStore(target.getRoot()));
    return target.captureImage().contentsByPath().values().stream()
        .map(HexFormat.of()::formatHex)
        .toList();
  }
}
