package com.rivanne.operator.feed;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.cluster.ledger.NetsWriter;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.Sha256;
import com.rivanne.operator.feed.BatchEncoder.Format;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class BatchEncoderTest {
  private static final List<String> SYMBOLS = List.of("A", "RV0002", "q\"\\,", "X".repeat(64));
  private static final List<String> JSON_SYMBOLS =
      List.of("A", "RV0002", "q\\\"\\\\,", "X".repeat(64));

  private final Random random = new Random(1);
  private final List<FeedEpoch> epochs = new ArrayList<>();
  private final StringBuilder expectedTsv = new StringBuilder();
  private final List<String> expectedObjects = new ArrayList<>();

  private record Row(int firm, int asset, BigInteger change) {
    String formatChange() {
      return new BigDecimal(change, asset == NetsReader.CASH ? 4 : 0).toPlainString();
    }

    String formatTsv(long epoch) {
      String name = getAssetName(asset);
      return "%d\t%d\t%s\t%s\n".formatted(epoch, firm, name, formatChange());
    }

    String formatJson() {
      String name = asset == NetsReader.CASH ? "CASH" : JSON_SYMBOLS.get(asset);
      return "{\"firm\":%d,\"asset\":\"%s\",\"change\":\"%s\"}"
          .formatted(firm, name, formatChange());
    }
  }

  @Test
  void shouldEncodeAmountsOfEveryWidthAcrossPiecesAndChunks() {
    for (int firmCount : new int[] {0, 1, 9_000, 0, 3, 4_000}) {
      addEpoch(99_999_998L + epochs.size(), firmCount);
    }
    FeedBatch batch = new FeedBatch(Long.MAX_VALUE, epochs, 100_000_004, 100_000_009);

    assertThat(encodeTwice(Format.TSV, batch)).isEqualTo(expectedTsv.toString());
    assertThat(encodeTwice(Format.JSON_LINES, batch))
        .isEqualTo(String.join("\n", expectedObjects) + "\n");
    assertThat(encodeTwice(Format.JSON, batch))
        .isEqualTo(
            "{\"history_id\":\"9223372036854775807\",\"next_epoch\":100000004,"
                + "\"settled_epoch\":100000009,\"epochs\":["
                + String.join(",\n", expectedObjects)
                + "]}\n");
  }

  @Test
  void shouldEncodeABatchWithoutEpochs() {
    FeedBatch batch = new FeedBatch(7, List.of(), 5, 4);

    assertThat(encodeTwice(Format.TSV, batch)).isEmpty();
    assertThat(encodeTwice(Format.JSON, batch))
        .isEqualTo("{\"history_id\":\"7\",\"next_epoch\":5,\"settled_epoch\":4,\"epochs\":[]}\n");
  }

  /** Also shows that a batch leaves no state in the encoder. */
  private static String encodeTwice(Format format, FeedBatch batch) {
    BatchEncoder encoder = new BatchEncoder(format, BatchEncoderTest::getAssetName);
    String text = encodeBatch(encoder, batch);
    assertThat(encodeBatch(encoder, batch)).isEqualTo(text);
    return text;
  }

  private static String encodeBatch(BatchEncoder encoder, FeedBatch batch) {
    StringBuilder text = new StringBuilder();
    encoder.startBatch(batch);
    for (boolean hasMore = true; hasMore; ) {
      ByteWriter piece = new ByteWriter(1);
      hasMore = encoder.writePiece(piece);
      assertThat(piece.getLength()).isLessThan(2 * BatchEncoder.PIECE_BYTES);
      text.append(new String(piece.toByteArray(), US_ASCII));
    }
    return text.toString();
  }

  private void addEpoch(long epoch, int firmCount) {
    List<Row> rows = new ArrayList<>();
    List<byte[]> chunks = new ArrayList<>();
    ByteWriter chunk = new ByteWriter();
    for (int index = 1; index <= firmCount; index++) {
      writeFirm(111 * index, chunk, rows);
      if (index == firmCount || random.nextInt(1_000) == 0) {
        chunks.add(chunk.toByteArray());
        chunk.clear();
      }
    }
    boolean endOfDay = firmCount == 1;
    epochs.add(new FeedEpoch(epoch, 3, endOfDay, chunks));

    String tsv = rows.stream().map(row -> row.formatTsv(epoch)).collect(Collectors.joining());
    String json = rows.stream().map(Row::formatJson).collect(Collectors.joining(","));
    String start =
        "{\"history_id\":\"9223372036854775807\",\"day\":3,\"epoch\":%d,\"end_of_day\":%b,"
            .formatted(epoch, endOfDay);
    String hash = HexFormat.of().formatHex(Sha256.createDigest().digest(tsv.getBytes(US_ASCII)));
    String end = "\"row_count\":%d,\"hash\":\"%s\"}".formatted(rows.size(), hash);
    expectedTsv.append(tsv + "#" + start + end + "\n");
    expectedObjects.add(start + "\"rows\":[" + json + "]," + end);
  }

  private void writeFirm(int firm, ByteWriter chunk, List<Row> rows) {
    BigInteger cash = random.nextInt(4) == 0 ? BigInteger.ZERO : drawChange();
    if (cash.signum() != 0) {
      rows.add(new Row(firm, NetsReader.CASH, cash));
    }
    ByteWriter positions = new ByteWriter();
    for (int asset = 0; asset < SYMBOLS.size(); asset++) {
      if (random.nextBoolean()) {
        BigInteger change = drawChange();
        rows.add(new Row(firm, asset, change));
        NetsWriter.writePosition(positions, asset, getHighHalf(change), change.longValue());
      }
    }
    NetsWriter.writeGroupHeader(
        chunk, firm, getHighHalf(cash), cash.longValue(), positions.getLength());
    chunk.writeBytes(positions);
  }

  /** Includes the neighbors of each power of 2 and of 10. */
  private BigInteger drawChange() {
    BigInteger magnitude =
        switch (random.nextInt(3)) {
          case 0 -> new BigInteger(random.nextInt(1, 127), random);
          case 1 -> BigInteger.TWO.pow(random.nextInt(127));
          default -> BigInteger.TEN.pow(random.nextInt(38));
        };
    magnitude = magnitude.add(BigInteger.valueOf(random.nextInt(-1, 2))).max(BigInteger.ONE);
    return random.nextBoolean() ? magnitude : magnitude.negate();
  }

  private static long getHighHalf(BigInteger value) {
    return value.shiftRight(Long.SIZE).longValue();
  }

  private static String getAssetName(int asset) {
    return asset == NetsReader.CASH ? "CASH" : SYMBOLS.get(asset);
  }
}
