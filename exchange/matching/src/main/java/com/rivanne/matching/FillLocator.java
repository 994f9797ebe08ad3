package com.rivanne.matching;

import com.rivanne.cluster.history.BustedFill;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.history.ShardHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fills of the open day by instrument and sequence. An index of all fills would cost each
 * of them time. So this only samples the books' fill counts at some seals, and has the history
 * search between two samples. Owned by the shard's event loop; changed only by log entries.
 */
final class FillLocator {
  // Above this, every second sample is dropped and the interval doubles.
  private static final int MAX_SAMPLE_COUNT = 512;

  private final Markets markets;
  private final ShardHistory history;
  private final long minInterval;
  private List<Sample> samples = new ArrayList<>();
  private int day;
  private int doublingCount;

  /** {@code fillCounts} is in the order of the markets, and is never modified. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Sample(long reportSequence, long[] fillCounts) {
    long getFillCount(int marketIndex) {
      return marketIndex < fillCounts.length ? fillCounts[marketIndex] : 0;
    }

    static Sample readFrom(ByteReader reader) {
      long reportSequence = reader.readVarLong();
      long[] fillCounts = new long[reader.readCount()];
      Arrays.setAll(fillCounts, _ -> reader.readVarLong());
      return new Sample(reportSequence, fillCounts);
    }

    void writeTo(ByteWriter writer) {
      writer.writeVarLong(reportSequence);
      writer.writeVarInt(fillCounts.length);
      Arrays.stream(fillCounts).forEach(writer::writeVarLong);
    }
  }

  FillLocator(Markets markets, ShardHistory history) {
    this.markets = markets;
    this.history = history;
    // 512 blocks of 1,024 sequences, which take about 50 ms to read. Tests have few and tiny
    // blocks.
    int blockLog2 = history.getLayout().sequencesPerBlockLog2();
    minInterval = 1L << (2 * blockLog2 - 1);
  }

  /** Call after each seal. */
  void takeSampleIfDue(ShardRules rules) {
    if (rules.hasLegacyAdmission()) {
      // The snapshots of those versions have no samples, and each replica starts from another one.
      return;
    }
    if (day != history.getDays().getOpenDay()) {
      day = history.getDays().getOpenDay();
      samples.clear();
      doublingCount = 0;
    } else if (history.getLastSequence() - samples.getLast().reportSequence()
        < minInterval << doublingCount) {
      return;
    }
    if (samples.size() == MAX_SAMPLE_COUNT) {
      samples =
          IntStream.range(0, MAX_SAMPLE_COUNT / 2)
              .mapToObj(index -> samples.get(2 * index))
              .collect(Collectors.toCollection(ArrayList::new));
      doublingCount++;
    }
    long[] fillCounts =
        markets.getMarkets().stream()
            .mapToLong(market -> markets.getBook(market.getInstrumentId()).getFillCount())
            .toArray();
    samples.add(new Sample(history.getLastSequence(), fillCounts));
  }

  /** Finds a fill of a listed instrument, or null if the open day does not have it. */
  void findFill(int instrumentId, long fillSequence, Consumer<@Nullable BustedFill> callback) {
    searchHistory(
        instrumentId,
        fillSequence,
        fill -> {
          if (fill == null || fillSequence == 1) {
            callback.accept(fill);
          } else {
            // If the day closes meanwhile, this finds nothing, but the bust is refused then.
            searchHistory(
                instrumentId,
                fillSequence - 1,
                previous ->
                    callback.accept(
                        previous == null ? fill : fill.withPreviousPrice(previous.price())));
          }
        });
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    int capturedDay = day;
    int capturedDoublingCount = doublingCount;
    List<Sample> captured = List.copyOf(samples);
    return writer -> {
      writer.writeVarInt(capturedDay);
      writer.writeVarInt(capturedDoublingCount);
      ListCodec.writeList(writer, captured, Sample::writeTo);
    };
  }

  void restoreState(ByteReader reader) {
    day = reader.readVarInt();
    doublingCount = reader.readVarInt();
    samples.addAll(ListCodec.readList(reader, Sample::readFrom));
  }

  long estimateHeapBytes() {
    return samples.isEmpty()
        ? 0
        : (long) samples.size() * samples.getLast().fillCounts().length * Long.BYTES;
  }

  private void searchHistory(
      int instrumentId, long fillSequence, Consumer<@Nullable BustedFill> callback) {
    int marketIndex = markets.getMarkets().indexOf(markets.getMarket(instrumentId));
    long afterSequence = 0;
    long throughSequence = history.getLastSequence();
    for (Sample sample : samples) {
      if (sample.getFillCount(marketIndex) >= fillSequence) {
        throughSequence = sample.reportSequence();
        break;
      }
      afterSequence = sample.reportSequence();
    }
    history
        .getReader()
        .findOpenDayFill(instrumentId, fillSequence, afterSequence, throughSequence, callback);
  }
}
