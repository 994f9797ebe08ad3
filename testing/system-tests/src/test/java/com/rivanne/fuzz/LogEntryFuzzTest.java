package com.rivanne.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.matching.ShardEntries;
import com.rivanne.settlement.DeltaNetter;
import com.rivanne.settlement.EpochAccumulator;
import com.rivanne.settlement.FillTotals;
import com.rivanne.settlement.Ledger;
import com.rivanne.settlement.LedgerEntry;
import com.rivanne.settlement.SealHistory;
import com.rivanne.settlement.SettledEpoch;
import com.rivanne.settlement.ShardEpochs;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.testkit.disk.MemoryDisk;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** A committed entry that makes {@code apply} throw would stop every replica permanently. */
class LogEntryFuzzTest {
  private record Request(ByteWriter record, long fillEpoch) {}

  static Stream<Object> createShardEntries() {
    return Seeds.addMutations(
        FrameList.recordFrames(
            frames -> {
              for (int epoch = 1; epoch <= 2; epoch++) {
                ByteWriter frame = frames.beginFrame();
                frame.writeVarLong(epoch);
                frame.writeBytes(SampleOrders.encodeRecords(SampleOrders.createRequests()));
                frames.endFrame();
              }
            }));
  }

  /** Each frame is a fill epoch and request records. As on a leader, only well-formed ones pass. */
  @MethodSource("createShardEntries")
  @FuzzTest
  void shouldApplyShardEntriesEquallyAcrossSnapshots(byte[] input) {
    List<Request> requests = new ArrayList<>();
    FrameList.decodeFrames(
        input,
        frame -> {
          long fillEpoch = frame.readVarLong();
          while (frame.hasRemaining()) {
            ByteWriter records = new ByteWriter();
            new RequestRecord().readFrom(frame).writeTo(records);
            requests.add(new Request(records, fillEpoch));
          }
        });
    FuzzedShard leader = new FuzzedShard(new SnapshotStore(new MemoryDisk(1).getRoot()));
    FuzzedShard uninterrupted = new FuzzedShard(new SnapshotStore(new MemoryDisk(1).getRoot()));
    SnapshotStore store = new SnapshotStore(new MemoryDisk(1).getRoot());
    // The second part repeats the first, so duplicates are answered from the restored history.
    for (List<Request> part : List.of(requests.subList(0, requests.size() * 2 / 3), requests)) {
      FuzzedShard restored = new FuzzedShard(store);
      for (Request request : part) {
        byte[] packed = leader.commitRecord(request.record().toByteArray(), request.fillEpoch());
        byte[] plain = ShardEntries.encodeRequests(request.record(), request.fillEpoch(), false);
        assertThat(restored.applyEntry(packed)).isEqualTo(uninterrupted.applyEntry(plain));
      }
      restored.saveSnapshot(store);
    }
  }

  static Stream<Object> createLedgerEntries() {
    ShardEpochs epochs = new ShardEpochs();
    epochs.addFill(0, 1, 2, 100, 5);
    epochs.sealEpochs(1, 0);
    List<FillRange> ranges =
        List.copyOf(
            new SealHistory(0, FillTotals.NONE).mergeReport(0, epochs.getHistoryFrom(0)).values());
    EpochAccumulator accumulator = new EpochAccumulator();
    accumulator.addDelta(0, new DeltaNetter().computeNets(epochs.findDelta(1)));
    return Seeds.addMutations(
        FrameList.recordFrames(
            frames ->
                Stream.of(
                        new LedgerEntry.Chunk(1, accumulator.buildChunks(1024, 1).getFirst()),
                        new LedgerEntry.Close(0, 1, 1, ranges),
                        new LedgerEntry.Close(1, 5, 0, List.of()))
                    .forEach(
                        entry -> frames.addFrame(frame -> frame.writeBytes(entry.toPayload())))));
  }

  @MethodSource("createLedgerEntries")
  @FuzzTest
  void shouldSettleOnlyRisingEpochsThatSumToZero(byte[] input) {
    List<LedgerEntry> entries = new ArrayList<>();
    FrameList.decodeFrames(input, frame -> entries.add(LedgerEntry.readFrom(frame)));
    Ledger ledger = new Ledger(LogEntryFuzzTest::assertZeroSums);
    for (LedgerEntry entry : entries) {
      long settledEpoch = ledger.getSettledEpoch();
      ledger.applyEntry(1, entry);
      ledger =
          Ledger.readFrom(
              new ByteReader(Seeds.encodeBytes(ledger.captureSnapshot())),
              LogEntryFuzzTest::assertZeroSums);
      assertThat(ledger.getSettledEpoch()).isGreaterThanOrEqualTo(settledEpoch);
    }
  }

  private static void assertZeroSums(SettledEpoch epoch) {
    Map<Integer, BigInteger> sumsByAsset = new HashMap<>();
    for (byte[] chunk : epoch.chunks()) {
      NetsReader rows = new NetsReader().wrap(chunk);
      while (rows.nextFirm()) {
        while (rows.nextRow()) {
          sumsByAsset.merge(rows.getAsset(), rows.getChange(), BigInteger::add);
        }
      }
    }
    assertThat(sumsByAsset.values()).allMatch(BigInteger.ZERO::equals);
  }
}
