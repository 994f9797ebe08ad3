package com.rivanne.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.protocol.wire.PackedReport;
import com.rivanne.transport.Connection;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
  @Property(tries = 200, seed = "1")
  void shouldRoundTripConsecutiveRequestsThroughOneHolder(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    List<RequestRecord> records = IntStream.range(0, 8).mapToObj(_ -> drawRequest(random)).toList();
    ByteWriter writer = new ByteWriter();
    records.forEach(expected -> expected.writeTo(writer));

    ByteReader reader = new ByteReader(writer.toByteArray());
    RequestRecord actual = new RequestRecord();
    for (RequestRecord expected : records) {
      actual.readFrom(reader);
      assertThat(actual.getRequest()).hasToString(expected.getRequest().toString());
      assertThat(actual.getRequest().getTradingDay())
          .isEqualTo(expected.getRequest().getTradingDay());
      assertThat(actual.getStreamId()).isEqualTo(expected.getStreamId());
      assertThat(actual.getSequence()).isEqualTo(expected.getSequence());
      assertThat(actual.isPredecessorRequired()).isEqualTo(expected.isPredecessorRequired());
    }
    assertThat(reader.hasRemaining()).isFalse();
  }

  @Property(tries = 2000, seed = "4")
  void shouldReadTheSameRequestFromABatchAsFromTheLog(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    RequestRecord sent = drawRequest(random).setSession(random.nextLong(), random.nextInt(2));
    OrderRequest request = sent.getRequest().setOptions(random.nextInt(8));
    request.setFirm(request.getFirm() >>> random.nextInt(8));
    request.setInstrumentId(request.getInstrumentId() << random.nextInt(2));
    request.setPrice(drawLong(random) >>> 28).setQuantity(drawLong(random) >>> 32);
    request.setTradingDay(request.getTradingDay(), DaySource.fromCode(random.nextInt(3)));
    request.setTransactTimeUs(random.nextInt(4) / 3);
    ByteWriter batch = new ByteWriter();
    sent.writeToBatch(batch);

    ByteReader reader = new ByteReader(batch.toByteArray());
    RequestRecord received = drawRequest(random).readFrom(reader);

    assertThat(reader.hasRemaining()).isFalse();
    assertThat(encodeForLog(received)).isEqualTo(encodeForLog(sent));
    assertThat(received.getRequest())
        .hasToString(
            new RequestRecord()
                .readFrom(new ByteReader(encodeForLog(sent)))
                .getRequest()
                .toString());
    ByteReader truncated = new ByteReader(batch.getArray(), 0, random.nextInt(batch.getLength()));
    assertThatThrownBy(() -> received.readFrom(truncated))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void shouldKeepTheLogFormatOfRequests() {
    RequestRecord requestRecord =
        new RequestRecord().setStreamPosition(0x0102030405060708L, 300, true);
    OrderRequest request = requestRecord.getRequest().setFirm(20_000).setInstrumentId(1_200);
    request.setPrice(1_000_000).setQuantity(100).getClientOrderId().setNumber(50_000);
    ByteWriter writer = new ByteWriter();
    requestRecord.writeTo(writer);

    assertThat(HexFormat.of().formatHex(writer.toByteArray()))
        .isEqualTo("80 00 0807060504030201 ac02 a09c01 b009 a08d06 c0843d 64".replace(" ", ""));
  }

  @Test
  void shouldReadTheStreamReferencesOfStoredEntries() {
    String literal = "00 02 0700000000000000 ac02 01 02 06 64 05";
    String reference = "80 23 01 01 02 08 64 05";
    ByteReader entry =
        new ByteReader(HexFormat.of().parseHex((literal + reference).replace(" ", "")));

    RequestRecord second = new RequestRecord().readFrom(entry).readFrom(entry);

    assertThat(second.getStreamId()).isEqualTo(7);
    assertThat(second.getSequence()).isEqualTo(301);
    assertThat(second.getRequest().getTradingDay()).isEqualTo(1);
    assertThat(second.getRequest().getClientOrderId().getNumber()).isEqualTo(4);
    assertThat(entry.hasRemaining()).isFalse();
  }

  @Property(tries = 50, seed = "2")
  void shouldRefuseTruncatedRequest(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    ByteWriter writer = new ByteWriter();
    drawRequest(random).writeTo(writer);
    ByteReader reader = new ByteReader(writer.getArray(), 0, random.nextInt(writer.getLength()));

    assertThatThrownBy(() -> new RequestRecord().readFrom(reader))
        .isInstanceOf(MalformedDataException.class);
  }

  @Property(tries = 200, seed = "3")
  void shouldRoundTripReports(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    List<ExecutionReport> reports =
        IntStream.range(0, 8).mapToObj(_ -> drawReport(random)).toList();
    ReportWriter writer = new ReportWriter();
    reports.forEach(writer::appendReport);
    FrameCapture capture = new FrameCapture(new ByteWriter());
    writer.sendFeed(capture, 63, 5, 100, 200, 9);

    ByteReader frame = new ByteReader(capture.frame().toByteArray());
    assertThat(ShardMessageType.readFrom(frame)).isEqualTo(ShardMessageType.FEED);
    ReportReader reader = new ReportReader().wrapFeed(frame);
    assertThat(reader.getShard()).isEqualTo(63);
    assertThat(
            List.of(
                reader.getFilterVersion(),
                reader.getAfterSequence(),
                reader.getThroughSequence(),
                reader.getOpenEpoch()))
        .containsExactly(5L, 100L, 200L, 9L);
    reports.forEach(expected -> assertThat(reader.readReport()).hasToString(expected.toString()));
    assertThat(reader.hasNextReport()).isFalse();
  }

  private static byte[] encodeForLog(RequestRecord requestRecord) {
    ByteWriter writer = new ByteWriter();
    requestRecord.writeTo(writer);
    return writer.toByteArray();
  }

  private static RequestRecord drawRequest(RandomGenerator random) {
    RequestRecord requestRecord =
        new RequestRecord()
            .setStreamPosition(random.nextLong(), drawLong(random), random.nextBoolean());
    OrderRequest request =
        requestRecord
            .getRequest()
            .setAction(Action.fromCode(random.nextInt(3)))
            .setSide(Side.fromCode(random.nextInt(2)))
            .setOrderType(OrderType.fromCode(random.nextInt(2)))
            .setTimeInForce(TimeInForce.fromCode(random.nextInt(3)))
            .setPostOnly(random.nextBoolean())
            .setTradingDay(random.nextInt(1 << 16))
            .setFirm(random.nextInt(Integer.MAX_VALUE))
            .setInstrumentId(random.nextInt(1 << 16))
            .setPrice(drawLong(random))
            .setQuantity(drawLong(random));
    request.getClientOrderId().copyFrom(drawId(random));
    request.getOriginalClientOrderId().copyFrom(drawId(random));
    request.clearIgnoredFields();
    return requestRecord;
  }

  @Property(tries = 50, seed = "4")
  void shouldPackAndDecodeReportRowsLikeTheirReports(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    ReportRows rows = new ReportRows();
    ReportRows copiedRows = new ReportRows();
    ByteWriter expected = new ByteWriter();
    for (int index = 0; index < 40; index++) {
      ExecutionReport report = drawReport(random).setTimeUs(random.nextLong(1L << 56));
      PackedReport.writeReport(expected, report);
      rows.appendReport(
          report.getAttributes(),
          report.getFirm(),
          report.getInstrumentId(),
          report.getOrderId(),
          report.getClientOrderId());
      rows.setEvent(report.getSequence(), report.getEpoch(), report.getTimeUs());
      rows.setAmounts(
          report.getPrice(),
          report.getQuantity(),
          report.getRemainingQuantity(),
          report.getFillSequence());
      copiedRows.appendLastReportOf(rows);
      assertThat(rows.readLastReport(new ExecutionReport())).hasToString(report.toString());
    }

    for (ReportRows source : List.of(rows, copiedRows)) {
      ByteWriter packed = new ByteWriter();
      source.packReports(packed);
      assertThat(packed.toByteArray()).isEqualTo(expected.toByteArray());
    }
  }

  private static ExecutionReport drawReport(RandomGenerator random) {
    ExecutionReport report =
        new ExecutionReport()
            .setKind(ReportKind.fromCode(random.nextInt(4)))
            .setSide(Side.fromCode(random.nextInt(2)))
            .setAggressor(random.nextBoolean())
            .setSequence(drawLong(random))
            .setEpoch(drawLong(random))
            .setFirm(random.nextInt(Integer.MAX_VALUE))
            .setInstrumentId(random.nextInt(1 << 16))
            .setOrderId(drawLong(random))
            .setPrice(drawLong(random))
            .setQuantity(drawLong(random))
            .setRemainingQuantity(drawLong(random))
            .setFillSequence(drawLong(random));
    report.getClientOrderId().copyFrom(drawId(random));
    return report;
  }

  private static ClientOrderId drawId(RandomGenerator random) {
    return random.nextBoolean()
        ? ClientOrderId.of(random.nextLong(1, Long.MAX_VALUE))
        : ClientOrderId.of("id" + drawLong(random));
  }

  /** Draws every varint length equally often, and negative values too. */
  private static long drawLong(RandomGenerator random) {
    return random.nextLong() >> random.nextInt(Long.SIZE);
  }

  private record FrameCapture(ByteWriter frame) implements Connection {
    @Override
    public int getPeerNodeId() {
      return NO_NODE;
    }

    @Override
    public ByteWriter beginFrame() {
      return frame;
    }

    @Override
    public void endFrame() {}

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void setReadingEnabled(boolean enabled) {}

    @Override
    public void close() {}
  }
}
