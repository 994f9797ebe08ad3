package com.rivanne.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.EpochHash;
import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.cluster.ledger.NetsWriter;
import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.cluster.shard.CheckpointRequest;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.wire.Checkpoint;
import com.rivanne.protocol.wire.SwapCheckpoint;
import com.rivanne.settlement.LedgerEntry.Chunk;
import com.rivanne.settlement.LedgerEntry.Close;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class LedgerTest {
  private static final int ONE_FIRM_PER_CHUNK = 1;

  private final List<SettledEpoch> settledEpochs = new ArrayList<>();
  private final Ledger ledger = new Ledger(settledEpochs::add);
  private final List<LedgerEntry> entries = createEpoch(new TestVenue(1), 1, 2);
  private final LedgerEntry buyerChunk = entries.get(0);
  private final LedgerEntry sellerChunk = entries.get(1);
  private final Close close = (Close) entries.get(2);

  @Test
  void shouldSettleRunOfEmptyEpochsWithoutStoringThem() {
    assertThat(ledger.applyEntry(1, new Close(0, 100, 0, List.of()))).isNull();

    assertThat(ledger.getSettledEpoch()).isEqualTo(100);
    assertThat(ledger.getHash()).isEqualTo(EpochHash.INITIAL);
    assertThat(settledEpochs).isEmpty();
  }

  @Test
  void shouldKeepCheckpointsInSnapshotButNotAcrossRecovery() {
    var request = new CheckpointRequest(0, 1, "desk", new SwapCheckpoint("a", 0, new byte[] {7}));
    ledger.applyEntry(1, new LedgerEntry.SwapCheckpoint(request));
    ByteWriter snapshot = new ByteWriter();
    ledger.captureSnapshot().accept(snapshot);

    Ledger restored = Ledger.readFrom(new ByteReader(snapshot.toByteArray()), _ -> {});
    assertThat(restored.getCheckpoints().getCheckpoint(request).value()).containsExactly(7);

    restored.applyEntry(2, new LedgerEntry.Rebuild(0, 0));
    assertThat(restored.getCheckpoints().getCheckpoint(request).version()).isZero();
  }

  @Test
  void shouldNotRepeatCheckpointVersionsAfterRecovery() {
    long firstVersion = swapCheckpoint(0, 1).version();
    for (long round = 1; round <= 2; round++) {
      ledger.applyEntry(2, new LedgerEntry.Rebuild(0, 0));
      ledger.applyEntry(2, new LedgerEntry.ChangeAccess(ClientAccess.createForcedClosure(round)));
      Checkpoint deleted = swapCheckpoint(0, 2);
      assertThat(deleted.value()).isEmpty();
      assertThat(deleted.version()).isGreaterThan(firstVersion);

      long nextVersion = swapCheckpoint(deleted.version(), 3).version();

      assertThat(swapCheckpoint(firstVersion, 4).value()).containsExactly(3);
      firstVersion = nextVersion;
    }
  }

  private Checkpoint swapCheckpoint(long expectedVersion, int value) {
    var swap = new SwapCheckpoint("a", expectedVersion, new byte[] {(byte) value});
    var request = new CheckpointRequest(0, 1, "desk", swap);
    ledger.applyEntry(2, new LedgerEntry.SwapCheckpoint(request));
    return ledger.getCheckpoints().getCheckpoint(request);
  }

  @Test
  void shouldDiscardChunksOfDeposedLeader() {
    ledger.applyEntry(1, buyerChunk);

    assertThat(applyEntries(ledger, 2, entries)).isNull();
    assertThat(settledEpochs.getFirst().chunks()).hasSize(2);
  }

  @Test
  void shouldNeverReviseSettledEpoch() {
    applyEntries(ledger, 1, entries);

    assertThat(applyEntries(ledger, 2, entries)).contains("the settled epoch is 1");
    assertThat(settledEpochs).hasSize(1);
  }

  @Test
  void shouldRefuseEpochThatIsNotNext() {
    assertRefused("it follows epoch 1", new Close(1, 2, 0, List.of()));
  }

  @Test
  void shouldRefuseMissingChunk() {
    assertRefused("1 chunks are staged, expected 2", buyerChunk, close);
  }

  @Test
  void shouldRefuseUnbalancedCash() {
    assertRefused("cash does not sum to zero", buyerChunk, new Close(0, 1, 1, close.fillRanges()));
  }

  @Test
  void shouldRefuseInstrumentThatBalancesOnlyModulo64Bits() {
    ByteWriter positions = new ByteWriter();
    NetsWriter.writePosition(positions, 9, 1, 0);
    ByteWriter rows = new ByteWriter();
    NetsWriter.writeGroupHeader(rows, 1, 0, 0, positions.getLength());
    rows.writeBytes(positions);

    assertRefused(
        "instrument 9 does not sum to zero",
        new Chunk(1, rows.toByteArray()),
        new Close(0, 1, 1, List.of()));
  }

  @Test
  void shouldRefuseBalancedRowsOfOtherFirms() {
    List<LedgerEntry> other = createEpoch(new TestVenue(1), 1, 3);

    assertRefused("the fills have digest", other.get(0), other.get(1), close);
  }

  @Test
  void shouldRefuseFirmsOutOfOrder() {
    assertRefused("firm 1 cannot follow firm 2", sellerChunk, buyerChunk, close);
  }

  @Test
  void shouldRefuseGapInFillRanges() {
    FillRange range = new FillRange(0, 2, 1, close.fillRanges().getFirst().digest(), 0);

    assertRefused(
        "shard 0 starts at fill 2, expected 1",
        buyerChunk,
        sellerChunk,
        new Close(0, 1, 2, List.of(range)));
  }

  @Test
  void shouldRefuseDeltaCountedTwice() {
    FillRange range = close.fillRanges().getFirst();

    assertRefused("shard 0 follows shard 0", new Close(0, 1, 0, List.of(range, range)));
  }

  @Test
  void shouldRefuseSettledDeltaInLaterEpoch() {
    applyEntries(ledger, 1, entries);
    List<LedgerEntry> repeated =
        List.of(
            new Chunk(2, ((Chunk) buyerChunk).rows()),
            new Chunk(2, ((Chunk) sellerChunk).rows()),
            new Close(1, 2, 2, close.fillRanges()));

    assertThat(applyEntries(ledger, 1, repeated)).contains("starts at fill 1, expected 2");
    assertThat(settledEpochs).hasSize(1);
  }

  @Property(seed = "1")
  void shouldRefuseArbitraryRowsWithoutThrowing(@ForAll byte[] rows) {
    List<LedgerEntry> epoch = List.of(new Chunk(1, rows), new Close(0, 1, 1, close.fillRanges()));

    assertThat(applyEntries(ledger, 1, epoch)).isNotNull();
  }

  @Test
  void shouldFinishEpochFromSnapshotWithStagedChunks() {
    ledger.applyEntry(1, buyerChunk);
    Consumer<ByteWriter> snapshot = ledger.captureSnapshot();
    applyEntries(ledger, 1, List.of(sellerChunk, close));
    ByteWriter state = new ByteWriter();
    snapshot.accept(state);

    Ledger restored = Ledger.readFrom(new ByteReader(state.toByteArray()), epoch -> {});

    assertThat(applyEntries(restored, 1, List.of(sellerChunk, close))).isNull();
    assertThat(restored.getHash()).isEqualTo(ledger.getHash());
  }

  @Test
  void shouldReachSameHashWithOfferedCheck() {
    Ledger follower = new Ledger(epoch -> {});
    applyEntries(follower, 1, entries);

    applyEntries(ledger, 1, List.of(buyerChunk, sellerChunk));
    ledger.offerCheck(checkChunks(buyerChunk, sellerChunk));

    assertThat(ledger.applyEntry(1, close)).isNull();
    assertThat(ledger.getHash()).isEqualTo(follower.getHash());
  }

  @Test
  void shouldIgnoreOfferedCheckOfOtherChunks() {
    LedgerEntry otherSellerChunk = createEpoch(new TestVenue(1), 1, 3).get(1);

    applyEntries(ledger, 1, List.of(buyerChunk, otherSellerChunk));
    ledger.offerCheck(checkChunks(buyerChunk, sellerChunk));

    assertThat(ledger.applyEntry(1, close)).contains("the rows have digest");
  }

  @Test
  void shouldRefuseAppendedChecksWhoseFirmsDescend() {
    applyEntries(ledger, 1, List.of(sellerChunk, buyerChunk));
    ledger.offerCheck(checkChunks(sellerChunk, buyerChunk));

    assertThat(ledger.applyEntry(1, close)).contains("firm 1 cannot follow firm 2");
  }

  @Test
  void shouldChainHashToEarlierEpochs() {
    assertThat(computeSecondHash(2)).isEqualTo(computeSecondHash(2));
    assertThat(computeSecondHash(2)).isNotEqualTo(computeSecondHash(3));
  }

  @Test
  void shouldHashIndependentlyOfChunkSizeAndArrivalOrder() {
    Set<EpochHash> hashes = new LinkedHashSet<>();
    for (int seed = 1; seed <= 10; seed++) {
      TestVenue venue = new TestVenue(seed);
      IntStream.range(0, 50).forEach(fill -> venue.addFill(fill, 1 + fill % 7, 9, 100, 5));
      Ledger replica = new Ledger(epoch -> {});
      assertThat(applyEntries(replica, seed, venue.closeEpoch(20 * seed))).isNull();
      hashes.add(replica.getHash());
    }

    assertThat(hashes).hasSize(1);
  }

  private void assertRefused(String expectedReason, LedgerEntry... invalidEntries) {
    assertThat(applyEntries(ledger, 1, List.of(invalidEntries))).contains(expectedReason);
    assertThat(ledger.getSettledEpoch()).isZero();
    assertThat(settledEpochs).isEmpty();
    assertThat(applyEntries(ledger, 1, entries)).as("the valid epoch afterwards").isNull();
  }

  private static RowCheck checkChunks(LedgerEntry... chunks) {
    RowCheck check = new RowCheck();
    for (LedgerEntry chunk : chunks) {
      RowCheck chunkCheck = new RowCheck();
      chunkCheck.addChunk(((Chunk) chunk).rows().clone());
      check.appendCheck(chunkCheck);
    }
    return check;
  }

  private static EpochHash computeSecondHash(int firstSellFirm) {
    TestVenue venue = new TestVenue(1);
    Ledger replica = new Ledger(epoch -> {});
    applyEntries(replica, 1, createEpoch(venue, 1, firstSellFirm));
    assertThat(applyEntries(replica, 1, createEpoch(venue, 1, 2))).isNull();
    return replica.getHash();
  }

  private static List<LedgerEntry> createEpoch(TestVenue venue, int buyFirm, int sellFirm) {
    venue.addFill(0, buyFirm, sellFirm, 100, 5);
    return venue.closeEpoch(ONE_FIRM_PER_CHUNK);
  }

  /** Returns the outcome of the last entry. */
  private static String applyEntries(Ledger target, long term, List<LedgerEntry> epoch) {
    String violation = null;
    for (LedgerEntry entry : epoch) {
      violation = target.applyEntry(term, entry);
    }
    return violation;
  }
}
