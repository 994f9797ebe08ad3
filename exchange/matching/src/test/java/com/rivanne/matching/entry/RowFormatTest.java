package com.rivanne.matching.entry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RowFormatTest {
  private static final int WINDOW_CAPACITY = 7;

  private final RequestRowReader reader = new RequestRowReader();
  private final RequestRecord[] window = new RequestRecord[WINDOW_CAPACITY];
  private RequestRowWriter writer = new RequestRowWriter(1);
  private StreamAliases aliases = new StreamAliases();
  private SplittableRandom random = new SplittableRandom(1);
  // One field in this many is unusual.
  private int outlierInterval;

  RowFormatTest() {
    Arrays.setAll(window, _ -> new RequestRecord());
  }

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldRoundTripAcrossLeadersAndSnapshots(int seed) {
    random = new SplittableRandom(seed);
    outlierInterval = 2 << random.nextInt(10);
    long[] streamIds = random.longs(1L << (seed % 15)).toArray();
    long[] sequences = new long[streamIds.length];
    for (int entryIndex = 0; entryIndex < 300; entryIndex++) {
      List<RequestRecord> records = new ArrayList<>();
      for (int count = random.nextInt(1 << random.nextInt(10)); count > 0; count--) {
        int stream = random.nextInt(streamIds.length);
        sequences[stream] += drawValue(1);
        records.add(drawRecord(stream, streamIds[stream], sequences[stream]));
      }
      assertRoundTrip(records);
      if (random.nextInt(200) == 0) {
        writer = new RequestRowWriter(random.nextLong());
      }
      if (random.nextInt(30) == 0) {
        ByteWriter snapshot = new ByteWriter();
        aliases.captureState().accept(snapshot);
        aliases = new StreamAliases();
        aliases.restoreState(new ByteReader(snapshot.toByteArray()));
      }
    }
  }

  @Test
  void shouldKeepTheStoredFormat() {
    byte[] entry = assertRoundTrip(List.of(createOrder(7, 1, 50), createOrder(7, 2, 53)));

    assertThat(HexFormat.of().formatHex(entry))
        .isEqualTo(
            String.join(
                    "",
                    "02 15 00 00 0700000000000000 01 a09c01 b009 64 c0843d 64",
                    "000800 60102719 0c8030823b202c01")
                .replace(" ", ""));
  }

  @Test
  void shouldKeepSerialIdsShortBetweenRandomIdsOfTheirStream() {
    assertRoundTrip(List.of(createOrder(7, 1, Long.MAX_VALUE), createOrder(7, 2, 2)));
    List<RequestRecord> records = new ArrayList<>();
    for (int sequence = 3; sequence < 103; sequence++) {
      long id = sequence % 10 == 0 ? random.nextLong(1, Long.MAX_VALUE) : sequence;
      records.add(createOrder(7, sequence, id));
    }

    int rowBits = 8 + 1 + 3 + 14 + 7;
    assertThat(assertRoundTrip(records))
        .hasSize(2 + 10 * Long.BYTES + (100 * rowBits + 7) / 8 + Long.BYTES);
  }

  @Test
  void shouldOmitThePrefixOfEachStreamsTextIds() {
    assertRoundTrip(createOrders(2, 1));
    int numericLength = assertRoundTrip(createOrders(2, 2)).length;
    writer = new RequestRowWriter(1);
    assertRoundTrip(createTextOrders(1));

    // Each has two lengths and one character, and the flags take less than two bytes more.
    assertThat(assertRoundTrip(createTextOrders(2))).hasSizeLessThan(numericLength + 2 * (3 + 2));
  }

  @Test
  void shouldKeepTheAliasesOfManyActiveStreamsUpToTheLimit() {
    int streamCount = StreamAliases.MAX_ALIAS_COUNT;
    assertRoundTrip(createOrders(streamCount, 1));

    assertThat(assertRoundTrip(createOrders(streamCount, 2))).hasSizeLessThan(6 * streamCount);
    assertRoundTrip(createOrders(streamCount + 1, 3));
    assertThat(assertRoundTrip(createOrders(100, 4))).hasSizeGreaterThan(20 * 100);
  }

  @Test
  void shouldForgetAliasesThatAreSpreadOverManyRequests() {
    decodeEntry(encodeEntry(createOrders(4096, 1)));
    RequestRecord repeated = createOrder(0, 2, 2);
    for (int count = 0; count < 256 * 4096; count++) {
      writer.addRecord(repeated);
    }
    writer.finishRows(new ByteWriter());

    assertRoundTrip(List.of(createOrder(4096, 1, 1), createOrder(4096, 2, 2)));

    assertThat(window[1].getAlias()).isZero();
  }

  @Test
  void shouldRefuseARowWhoseAliasIsUndefined() {
    encodeEntry(List.of(createOrder(7, 1, 1)));
    byte[] entry = encodeEntry(List.of(createOrder(7, 2, 2)));

    assertThatThrownBy(() -> decodeEntry(entry))
        .isInstanceOf(MalformedDataException.class)
        .hasMessage("row has the undefined alias 0");
  }

  private byte[] assertRoundTrip(List<RequestRecord> records) {
    byte[] entry = encodeEntry(records);
    assertThat(decodeEntry(entry))
        .isEqualTo(records.stream().map(RowFormatTest::describeRecord).toList());
    return entry;
  }

  private byte[] encodeEntry(List<RequestRecord> records) {
    records.forEach(writer::addRecord);
    ByteWriter entry = new ByteWriter();
    writer.finishRows(entry);
    return entry.toByteArray();
  }

  private List<List<Object>> decodeEntry(byte[] payload) {
    List<List<Object>> records = new ArrayList<>();
    ByteReader entry = new ByteReader(payload);
    reader.startRows(entry);
    for (int count; (count = reader.readRecords(entry, aliases, window)) > 0; ) {
      Arrays.stream(window, 0, count).map(RowFormatTest::describeRecord).forEach(records::add);
    }
    ByteReader header = new ByteReader(payload);
    header.readVarInt();
    header.skipBytes(header.readVarInt());
    assertThat(entry.getPosition()).isEqualTo(header.getPosition());
    return records;
  }

  /** Adds to the encoding the fields that it omits for some actions. */
  private static List<Object> describeRecord(RequestRecord record) {
    ByteWriter encoded = new ByteWriter();
    record.writeTo(encoded);
    OrderRequest request = record.getRequest();
    return List.of(
        HexFormat.of().formatHex(encoded.toByteArray()),
        record.getGracePeriodMs(),
        request.getOriginalClientOrderId().toString(),
        request.getPrice(),
        request.getQuantity());
  }

  private static List<RequestRecord> createOrders(int streamCount, long sequence) {
    return IntStream.range(0, streamCount)
        .mapToObj(stream -> createOrder(stream, sequence, sequence))
        .toList();
  }

  private static List<RequestRecord> createTextOrders(long sequence) {
    List<RequestRecord> records = createOrders(2, sequence);
    records.get(0).getRequest().getClientOrderId().setText("ACME-20270110-00000" + sequence);
    records.get(1).getRequest().getClientOrderId().setText("desk7/equities/" + sequence);
    return records;
  }

  private static RequestRecord createOrder(long streamId, long sequence, long id) {
    RequestRecord record = new RequestRecord().setStreamPosition(streamId, sequence, false);
    OrderRequest request = record.getRequest().setFirm(20_000).setInstrumentId(1_200);
    request.setPrice(1_000_000).setQuantity(100).getClientOrderId().setNumber(id);
    return record;
  }

  private RequestRecord drawRecord(int stream, long streamId, long sequence) {
    RequestRecord record =
        new RequestRecord()
            .setStreamPosition(streamId, sequence, random.nextBoolean())
            .setSession(drawValue(stream), (int) drawValue(stream % 2) & Integer.MAX_VALUE);
    OrderRequest request =
        record
            .getRequest()
            .setAttributes(random.nextInt())
            .setOptions((int) drawValue(0) & 7)
            .setTransactTimeUs(drawValue(0))
            .setTradingDay((char) drawValue(1))
            .setFirm((int) drawValue(stream + random.nextInt(3)) & Integer.MAX_VALUE)
            .setInstrumentId((int) drawValue(random.nextInt(99)) & Integer.MAX_VALUE)
            .setPrice(drawValue(100L * random.nextInt(1000)))
            .setQuantity(drawValue(random.nextInt(1000)));
    drawId(request.getClientOrderId());
    drawId(request.getOriginalClientOrderId());
    ByteWriter batch = new ByteWriter();
    record.writeTo(batch);
    return new RequestRecord().readFrom(new ByteReader(batch.toByteArray()));
  }

  private void drawId(ClientOrderId id) {
    if (random.nextInt(outlierInterval) == 0) {
      id.setText("i".repeat(1 + random.nextInt(20)) + random.nextLong());
    } else {
      id.setNumber(Math.max(1, drawValue(random.nextInt(1000)) & Long.MAX_VALUE));
    }
  }

  /** An outlier has each width equally often, and may be negative. */
  private long drawValue(long usualValue) {
    return random.nextInt(outlierInterval) == 0
        ? random.nextLong() >> random.nextInt(Long.SIZE)
        : usualValue;
  }
}
