package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.codec.ByteReader;
import com.rivanne.protocol.ClientOrderId;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class SpanPageTest {
  private static final long FIRST_BLOCK = 560;
  private static final int FIRM_COUNT = 400;

  private final SpanPage page = new SpanPage();

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, 30);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldFindExactlyTheAddedRows(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int version : new int[] {SpanPage.GROUPED_VERSION, SpanPage.FLAT_VERSION}) {
      Map<Integer, Span.Row> expectedRows = new HashMap<>();
      page.startPage(version);
      for (int kind = FirmIdTable.NUMBER; kind <= FirmIdTable.TEXT; kind++) {
        int rowInterval = 1 << random.nextInt(11);
        for (int rank = kind; rank < 2 * FIRM_COUNT; rank += 2) {
          if (random.nextInt(rowInterval) == 0) {
            Span.Row row = drawRow(random, kind);
            expectedRows.put(rank, row);
            page.addRow(rank, row.highestId(), row.blocks().mask());
          }
        }
      }
      byte[] bytes = page.finishPage();

      for (int rank = 0; rank < 2 * FIRM_COUNT + 4; rank++) {
        assertThat(SpanPage.findRow(new ByteReader(bytes), rank, FIRST_BLOCK))
            .as("rank %d in version %d", rank, version)
            .isEqualTo(expectedRows.get(rank));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, 01 04d00f02 04d60f8003 050b414243443101 040b414243443202",
    "2, 02 011700 00e80702 03068003 fcff7f05414243443101 0241043202"
  })
  void shouldKeepTheStoredFormat(int version, String expectedHex) {
    page.startPage(version);
    page.addRow(2, ClientOrderId.of(1000), 0b100);
    page.addRow(4, ClientOrderId.of(1003), 0b1001);
    page.addRow(1, ClientOrderId.of("ABCD1"), 0b10);
    page.addRow(3, ClientOrderId.of("ABCD2"), 0b100);

    assertThat(HexFormat.of().formatHex(page.finishPage())).isEqualTo(expectedHex.replace(" ", ""));
  }

  @Test
  void shouldRefuseAPageOfALaterVersion() {
    assertThatThrownBy(() -> SpanPage.findRow(new ByteReader(new byte[] {3}), 0, FIRST_BLOCK))
        .hasMessageContaining(SpanLog.NAME)
        .hasMessageContaining("3");
  }

  private static Span.Row drawRow(SplittableRandom random, int kind) {
    long number = Math.max(1, random.nextLong() >>> (1 + random.nextInt(3) * random.nextInt(31)));
    ClientOrderId id =
        kind == FirmIdTable.NUMBER
            ? ClientOrderId.of(number)
            : ClientOrderId.of("x".repeat(1 + random.nextInt(21)) + number);
    long blockMask = 1L << random.nextInt(Span.MAX_BLOCK_COUNT);
    if (random.nextBoolean()) {
      blockMask |=
          random.nextLong() >>> random.nextInt(Long.SIZE - Span.MAX_BLOCK_COUNT, Long.SIZE);
    }
    return new Span.Row(new Span.Blocks(FIRST_BLOCK, blockMask), id);
  }
}
