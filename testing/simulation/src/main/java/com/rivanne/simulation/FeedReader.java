package com.rivanne.simulation;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.ledger.CredentialsCopy;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.operator.ArchivedException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.feed.EpochFeed;
import com.rivanne.operator.feed.EpochFeed.Query;
import com.rivanne.operator.feed.FeedBatch;
import com.rivanne.operator.feed.FeedEpoch;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.protocol.FirmSet;
import com.rivanne.simulation.history.Net;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Follows the feed of complete epochs through the faults of a run. */
final class FeedReader {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

  private final RunContext run;
  private final EventLoop loop;
  private final EpochFeed feed;
  private final FirmSet firms;
  private final List<FeedEpoch> epochs = new ArrayList<>();
  private long historyId;
  private long nextEpoch = 1;
  private boolean stopped;

  FeedReader(RunContext run, SimulatedCluster cluster, FirmSet firms) {
    this.run = run;
    this.firms = firms;
    loop = run.simulator().startClient(1).getEventLoop(0);
    var history = new ClusterHistory(new OperatorSession(cluster::getConfig, loop), READ_TIMEOUT);
    var credentials = new CredentialsCopy();
    feed = new EpochFeed(history, () -> history.getLedger().readAccess(credentials));
    run.repeatCommand(() -> feed.readHistoryId().thenAccept(id -> historyId = id), this::readNext);
  }

  boolean hasReceivedEpoch(long epoch) {
    return nextEpoch > epoch;
  }

  /** Stops, and compares the epochs through {@code lastEpoch} with a subscriber's nets. */
  void checkEpochs(List<Net> referenceNets, TradingCalendar calendar, long lastEpoch) {
    stopped = true;
    Map<Long, List<Net>> netsByEpoch =
        referenceNets.stream().collect(Collectors.groupingBy(Net::epoch));
    for (FeedEpoch epoch : epochs.stream().filter(read -> read.epoch() <= lastEpoch).toList()) {
      List<Net> expected = netsByEpoch.getOrDefault(epoch.epoch(), List.of());
      List<Net> actual = decodeRows(epoch);
      checkRule(actual.equals(expected), "the feed has each epoch's nets", actual, expected);
      List<Long> closeEpochs = calendar.closedDays().stream().map(ClosedDay::closeEpoch).toList();
      long day = 1 + closeEpochs.stream().filter(close -> close < epoch.epoch()).count();
      checkRule(
          epoch.day() == day && epoch.endOfDay() == closeEpochs.contains(epoch.epoch()),
          "the feed has each epoch's day",
          epoch,
          closeEpochs);
      run.coverage().countEvent("feed epochs");
    }
  }

  private void readNext() {
    if (!stopped) {
      run.repeatCommand(this::readBatch, this::readNext);
    }
  }

  private CompletableFuture<?> readBatch() {
    Query query = new Query(historyId, nextEpoch, Long.MAX_VALUE, firms);
    return feed.awaitEpoch(query, READ_TIMEOUT)
        .thenCompose(position -> feed.readBatch(query, position, loop))
        .thenAccept(this::addBatch)
        .whenComplete(
            (_, failure) -> {
              if (failure != null && failure.getCause() instanceof ArchivedException archived) {
                nextEpoch = archived.getArchivedEpoch() + 1;
              }
            });
  }

  private void addBatch(FeedBatch batch) {
    for (FeedEpoch epoch : batch.epochs()) {
      checkRule(epoch.epoch() == nextEpoch, "the feed has no gap or repeat", epoch, nextEpoch);
      epochs.add(epoch);
      nextEpoch++;
    }
  }

  private static List<Net> decodeRows(FeedEpoch epoch) {
    List<Net> nets = new ArrayList<>();
    for (byte[] chunk : epoch.rowChunks()) {
      NetsReader rows = new NetsReader().wrap(chunk);
      while (rows.nextFirm()) {
        while (rows.nextRow()) {
          nets.add(new Net(epoch.epoch(), rows.getFirm(), rows.getAsset(), rows.getChangeLow()));
        }
      }
    }
    return nets;
  }
}
