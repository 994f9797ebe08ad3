package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.ClientOrderId;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EndedIdCacheTest {
  private static final List<ClientOrderId> IDS =
      Stream.of(
              "7", "007", "65", "A", "AAAAAAAA", "AAAAAAAAA", "A".repeat(40), "A".repeat(39) + "B")
          .map(ClientOrderId::of)
          .toList();

  @Test
  void shouldMatchOnlyTheWholeKey() {
    for (ClientOrderId id : IDS) {
      // All keys share its only set.
      EndedIdCache cache = new EndedIdCache(4);
      cache.addId(1, 2, 3, id);

      assertThat(IDS).filteredOn(other -> cache.containsId(1, 2, 3, other)).containsExactly(id);
      assertThat(cache.containsId(2, 2, 3, id)).isFalse();
      assertThat(cache.containsId(1, 3, 3, id)).isFalse();
      assertThat(cache.containsId(1, 2, 2, id)).isFalse();
    }
  }

  @Test
  void shouldEvictTheOldestKeyOfASet() {
    EndedIdCache cache = new EndedIdCache(4);
    List<ClientOrderId> ids = Stream.of(1, 2, 3, 4, 5).map(ClientOrderId::of).toList();

    ids.forEach(id -> cache.addId(1, 1, 0, id));

    assertThat(ids).filteredOn(id -> cache.containsId(1, 1, 0, id)).isEqualTo(ids.subList(1, 5));
  }
}
