package com.rivanne.archive;

import com.rivanne.audit.AuditReport;
import com.rivanne.audit.DayAudit;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.InstrumentClose;
import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.ledger.BalancesPage;
import com.rivanne.cluster.ledger.BalancesRequest;
import com.rivanne.cluster.ledger.NetsPage;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.cluster.ledger.NetsRequest;
import com.rivanne.history.StoredEvents;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.read.EpochRange;
import com.rivanne.operator.read.HistorySource;
import com.rivanne.operator.read.LedgerReader;
import com.rivanne.operator.read.ShardReader;
import com.rivanne.protocol.FirmSet;
import com.rivanne.settlement.LedgerConfig;
import com.rivanne.settlement.LedgerCopy;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The archive of one trading day: every shard's events, the ledger's epochs, and the opening and
 * closing balances. It is read without a cluster. Thread-safe.
 */
public final class DayArchive implements HistorySource, LedgerReader {
  private static final Pattern DATA_FILE_NAME =
      Pattern.compile("(shard|epochs|rollup)-[0-9a-f-]+\\.(blocks|index)|manifest");

  private final Directory directory;
  private final Executor executor;
  private final ArchiveManifest manifest;
  private final LedgerCopy ledger;
  private final List<ArchivedShard> shards = new ArrayList<>();

  /** Opens a complete archive, whose reads block threads of {@code executor}. Blocks. */
  public DayArchive(Directory directory, Executor executor) {
    this.directory = directory;
    this.executor = executor;
    manifest = ArchiveManifest.readFile(directory);
    ledger = LedgerCopy.open(directory, LedgerConfig.DEFAULT, manifest.ledgerState());
    List<String> fileNames = directory.listFiles();
    ChecksumFile.requireListedFiles(directory, fileNames);
    for (ArchiveManifest.ShardExtent extent : manifest.shards()) {
      var events = new StoredEvents(ArchivedShard.openLog(directory, shards.size(), fileNames));
      shards.add(new ArchivedShard(shards.size(), extent, events, executor));
    }
  }

  /** Returns the name of the subdirectory that holds {@code day}. Names sort by day. */
  public static String getDirectoryName(int day) {
    return String.format(Locale.ROOT, "day-%05d", day);
  }

  /** Returns whether an archive was written to {@code directory} to its end. */
  public static boolean isComplete(Directory directory) {
    return directory.hasFile(ChecksumFile.NAME);
  }

  static boolean isDataFile(String fileName) {
    return DATA_FILE_NAME.matcher(fileName).matches();
  }

  public UUID getClusterId() {
    return manifest.clusterId();
  }

  public ClosedDay getDay() {
    return manifest.day();
  }

  public ClosedDay getPreviousDay() {
    return manifest.previousDay();
  }

  /** Returns the digest that {@link #verifyContents} requires of the events of {@code shard}. */
  long getDigest(int shard) {
    return manifest.shards().get(shard).digest();
  }

  /** Audits the day. Fails with {@link CorruptDataException} if a file is damaged or missing. */
  public CompletableFuture<AuditReport> verifyContents(int parallelism) {
    ChecksumFile.requireLines(
        directory, directory.listFiles().stream().filter(DayArchive::isDataFile).toList());
    Stream<Runnable> checks =
        Stream.concat(
            ChecksumFile.listChecks(directory).stream(),
            shards.stream().map(shard -> shard::verifyDigest));
    return AsyncLoop.collectAll(
            checks.map(check -> CompletableFuture.runAsync(check, executor)).toList())
        .thenCompose(
            _ -> DayAudit.runChecks(this, getPreviousDay(), getDay(), executor, parallelism));
  }

  @Override
  public int getShardCount() {
    return shards.size();
  }

  @Override
  public int getFirmCount() {
    return manifest.firmCount();
  }

  @Override
  public List<InstrumentConfig> getInstruments() {
    return manifest.instruments();
  }

  @Override
  public LedgerReader getLedger() {
    return this;
  }

  @Override
  public ShardReader getShard(int shard) {
    return shards.get(shard);
  }

  @Override
  public CompletableFuture<EpochRange> readSettledRange() {
    return CompletableFuture.completedFuture(
        new EpochRange(getPreviousDay().closeEpoch() + 1, getDay().closeEpoch()));
  }

  @Override
  public CompletableFuture<Optional<EpochRange>> readDayRange(int day) {
    return readSettledRange()
        .thenApply(range -> Optional.of(range).filter(_ -> day == getDay().day()));
  }

  @Override
  public CompletableFuture<List<InstrumentClose>> readClosingPrices(int day) {
    return day == getDay().day()
        ? CompletableFuture.completedFuture(manifest.closingPrices())
        : CompletableFuture.failedFuture(
            new OperatorException("the archive holds day " + getDay().day() + ", not day " + day));
  }

  @Override
  public CompletableFuture<NetsPage> readPage(
      NetsPosition from, long throughEpoch, FirmSet firms, boolean includeSummaries) {
    var request =
        new NetsRequest(0, from, throughEpoch, firms, Integer.MAX_VALUE, 0, includeSummaries);
    return readEpochs(from.epoch() - 1, throughEpoch, () -> ledger.readPage(request));
  }

  @Override
  public CompletableFuture<BalancesPage> readBalances(long epoch, int firstFirm, int lastFirm) {
    return readEpochs(
        epoch,
        epoch,
        () -> ledger.readBalances(new BalancesRequest(0, epoch, firstFirm, lastFirm)));
  }

  private <T> CompletableFuture<T> readEpochs(
      long afterEpoch, long throughEpoch, Supplier<T> read) {
    if (afterEpoch < getPreviousDay().closeEpoch() || throughEpoch > getDay().closeEpoch()) {
      return CompletableFuture.failedFuture(
          new OperatorException(
              "the archive holds only epochs %d to %d"
                  .formatted(getPreviousDay().closeEpoch() + 1, getDay().closeEpoch())));
    }
    return CompletableFuture.supplyAsync(read, executor);
  }
}
