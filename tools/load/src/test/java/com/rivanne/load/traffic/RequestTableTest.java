package com.rivanne.load.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RequestTableTest {
  @Test
  void shouldKeepARecordInAnySlotWhenATableWithUnusedSlotsGrows() {
    for (long key = 1; key <= 64; key++) {
      RequestTable table = new RequestTable(8);
      table.createRecord(key, 77, 0, 0, 0);

      table.doubleCapacity();
      table.doubleCapacity();

      assertThat(table.getLong(table.getSlot(key), RequestTable.KEY)).isEqualTo(key);
      assertThat(table.getLong(table.getSlot(key), RequestTable.QUANTITY)).isEqualTo(77);
    }
  }
}
