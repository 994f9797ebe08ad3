package com.rivanne.history.column;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableWriterTest {
  private static final long TRAILER = 0x0123_4567_89AB_CDEFL;

  private record Row(long value, long signedValue, ClientOrderId id) {}

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1023, 1024, 1025, 5000})
  void shouldReadEveryRowAndStopAtTheEndOfTheTable(int rowCount) {
    SplittableRandom random = new SplittableRandom(rowCount);
    List<Row> rows = new ArrayList<>();
    RandomUuids uuids = new RandomUuids(rowCount);
    ByteWriter bytes = new ByteWriter();
    TableWriter writer = new TableWriter(bytes, 2);
    for (int index = 0; index < rowCount; index++) {
      ClientOrderId id = random.nextBoolean() ? createId(random) : uuids.createId();
      Row row = new Row(createValue(random), createValue(random), id);
      rows.add(row);
      writer.addValue(0, row.value());
      writer.addSignedValue(1, row.signedValue());
      writer.addId(row.id());
      writer.finishRow();
    }
    writer.finishTable();
    bytes.writeLong(TRAILER);

    ByteReader source = new ByteReader(bytes.toByteArray());
    TableReader reader = new TableReader(source, 2);
    for (Row row : rows) {
      reader.startRow();
      assertThat(
              new Row(
                  reader.readValue(0),
                  reader.readSignedValue(1),
                  reader.readId(new ClientOrderId())))
          .isEqualTo(row);
    }
    assertThat(source.readLong()).isEqualTo(TRAILER);
  }

  @Test
  void shouldStoreAUuidIn16Bytes() {
    SplittableRandom random = new SplittableRandom(1);
    ByteWriter bytes = new ByteWriter();
    TableWriter writer = new TableWriter(bytes, 0);
    for (int index = 0; index < TableWriter.ROWS_PER_GROUP; index++) {
      writer.addId(ClientOrderId.of(new UUID(random.nextLong(), random.nextLong()).toString()));
      writer.finishRow();
    }

    assertThat(bytes.getLength() / TableWriter.ROWS_PER_GROUP).isEqualTo(16);
  }

  private static long createValue(SplittableRandom random) {
    return random.nextLong() >> random.nextInt(Long.SIZE);
  }

  private static ClientOrderId createId(SplittableRandom random) {
    return random.nextBoolean()
        ? ClientOrderId.of(Math.max(1, createValue(random)))
        : ClientOrderId.of("x".repeat(1 + random.nextInt(20)) + "y".repeat(random.nextInt(21)));
  }
}
