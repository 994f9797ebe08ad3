package com.rivanne.matching;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class OrderIdSorterTest {
  @Property(seed = "1", tries = 100)
  void shouldReturnHandlesInOrderOfTheirIds(
      @ForAll long variableBits, @ForAll @IntRange(max = 3000) int orderCount) {
    long[] orderIds =
        new SplittableRandom(variableBits)
            .longs(orderCount, 0, Long.MAX_VALUE)
            .map(bits -> bits & variableBits)
            .toArray();
    var sorter = new OrderIdSorter();
    for (int handle = 0; handle < orderCount; handle++) {
      sorter.addOrder(orderIds[handle], handle);
    }

    while (!sorter.isSorted()) {
      sorter.sortNextOrders();
    }

    int[] handles = IntStream.range(0, sorter.getSize()).map(sorter::getHandle).toArray();
    assertThat(Arrays.stream(handles).distinct().count()).isEqualTo(orderCount);
    assertThat(Arrays.stream(handles).mapToLong(handle -> orderIds[handle]).toArray()).isSorted();
  }
}
