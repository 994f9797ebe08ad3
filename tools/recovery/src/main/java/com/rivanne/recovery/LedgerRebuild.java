package com.rivanne.recovery;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.day.DayCommand;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.recovery.SettlementPosition;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.operator.OperatorException;
import com.rivanne.replicationapi.RecoveryRequest;
import com.rivanne.replicationapi.RecoveryRequest.Step;
import com.rivanne.replicationapi.RecoveryResponse;
import com.rivanne.settlement.LedgerEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * One attempt to give a recovered ledger the epochs that only its lost replicas had, and the day
 * commands between them. Each batch names the end of the log that it continues, so a later attempt
 * can start wherever this one stops. Not for use on an event loop.
 *
 * <p>Reads of the settled epoch wait for the rebuild, and for every epoch that all shards had
 * sealed, because the lost replicas may have reported it.
 */
final class LedgerRebuild {
  private static final int LEDGER = ClusterConfig.LEDGER_GROUP_ID;
  private static final int BATCH_BYTES = 1 << 20;

  private final RecoveryClient client;
  private final MissedEpochs epochs;
  private final SettlementPosition start;
  private final List<byte[]> batch = new ArrayList<>();
  private int batchBytes;
  private RecoveryResponse logEnd;
  private long closedEpoch;

  /** The ledger's log has got another entry or leader since the last batch. */
  static final class LogChangedException extends Exception {
    private static final long serialVersionUID = 1;
  }

  /** {@code logEnd} is a result of {@link #readLogEnd}, from which {@code epochs} continues. */
  LedgerRebuild(RecoveryClient client, RecoveryResponse logEnd, MissedEpochs epochs) {
    this.client = client;
    this.logEnd = logEnd;
    this.epochs = epochs;
    start = SettlementPosition.decode(logEnd.encodedPosition());
    closedEpoch = start.settledEpoch();
  }

  /** Waits for a leader that has the rebuild through {@code lastEpoch}, and reads its position. */
  static RecoveryResponse readLogEnd(RecoveryClient client, long lastEpoch) {
    return client.runStepOnLeader(
        new RecoveryRequest(Step.READ_POSITION, LEDGER, 0),
        response ->
            SettlementPosition.decode(response.encodedPosition()).rebuildEpoch() >= lastEpoch);
  }

  /** {@code furthestShard} has seen the last missed epoch settle. */
  void appendMissedEntries(SettlementPosition furthestShard) throws LogChangedException {
    long lastEpoch = start.rebuildEpoch();
    // Discards the chunks of an earlier attempt.
    addEntry(new LedgerEntry.Rebuild(lastEpoch, lastEpoch));
    for (DaySchedule close : furthestShard.listCloses()) {
      if (close.closingDay() > start.schedule().closingDay()) {
        settleThrough(close.getSchedulingEpoch());
        addCommand(DayCommand.Type.CLOSE, close.closingDay());
      }
    }
    // An archived day must be closed before its command, which the last epoch publishes.
    settleThrough(lastEpoch - 1);
    int archivedDay = start.schedule().archivedDay();
    while (archivedDay < furthestShard.schedule().archivedDay()) {
      addCommand(DayCommand.Type.ARCHIVE, ++archivedDay);
    }
    settleThrough(lastEpoch);
  }

  /** Returns only once the ledger has applied the entries, because commands depend on its epoch. */
  private void settleThrough(long lastEpoch) throws LogChangedException {
    for (var epoch = epochs.readNextEpoch(lastEpoch);
        epoch != null;
        epoch = epochs.readNextEpoch(lastEpoch)) {
      for (byte[] rows : epoch.chunks()) {
        addEntry(new LedgerEntry.Chunk(epoch.number(), rows));
      }
      addClose(
          new LedgerEntry.Close(
              closedEpoch, epoch.number(), epoch.chunks().size(), epoch.fillRanges()));
    }
    if (closedEpoch < lastEpoch) {
      addClose(new LedgerEntry.Close(closedEpoch, lastEpoch, 0, List.of()));
    }
    sendBatch();
  }

  private void addClose(LedgerEntry.Close close) throws LogChangedException {
    closedEpoch = close.epoch();
    addEntry(close);
  }

  private void addCommand(DayCommand.Type type, int day) throws LogChangedException {
    addEntry(new LedgerEntry.ChangeDay(new DayCommand(type, day, ClosedDay.UNKNOWN_TIME_MS)));
  }

  private void addEntry(LedgerEntry entry) throws LogChangedException {
    batch.add(entry.toPayload());
    batchBytes += batch.getLast().length;
    if (batchBytes >= BATCH_BYTES) {
      sendBatch();
    }
  }

  private void sendBatch() throws LogChangedException {
    if (batch.isEmpty()) {
      return;
    }
    ByteWriter entries = new ByteWriter(batchBytes);
    ListCodec.writeList(entries, batch, (payload, writer) -> writer.writeByteArray(payload));
    long expectedIndex = logEnd.lastLogIndex() + batch.size();
    long term = logEnd.term();
    if (!client.tryStepOnLeader(
        RecoveryRequest.forAppend(LEDGER, term, logEnd.lastLogIndex(), entries.toByteArray()))) {
      throw new LogChangedException();
    }
    batch.clear();
    batchBytes = 0;
    logEnd = readLogEnd(client, start.rebuildEpoch());
    if (logEnd.term() != term || logEnd.lastLogIndex() != expectedIndex) {
      throw new LogChangedException();
    }
    long settledEpoch = SettlementPosition.decode(logEnd.encodedPosition()).settledEpoch();
    if (settledEpoch < closedEpoch) {
      throw new OperatorException(
          "the ledger has refused the epoch after " + settledEpoch + "; see its leader's log");
    }
  }
}
