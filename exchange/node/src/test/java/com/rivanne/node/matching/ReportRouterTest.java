package com.rivanne.node.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.shard.FeedFilter;
import com.rivanne.cluster.shard.FeedUpdate;
import com.rivanne.cluster.shard.ReportSelection;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportKind;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ReportRouterTest {
  private static final int FIRM_COUNT = 20;

  private final Random random = new Random(1);

  @Test
  void shouldAgreeWithTheFiltersWhileLinksAndSelectionsChange() {
    ReportRouter router = new ReportRouter();
    Map<Integer, FeedFilter> expectedFilters = new TreeMap<>();
    for (int step = 0; step < 2000; step++) {
      int linkIndex = random.nextInt(8);
      if (!expectedFilters.containsKey(linkIndex)) {
        assertThat(expectedFilters.put(router.addLink(), new FeedFilter())).isNull();
      } else if (random.nextInt(10) == 0) {
        router.removeLink(linkIndex);
        expectedFilters.remove(linkIndex);
      } else {
        FeedUpdate update = new FeedUpdate(step, drawSelection(), drawSelection());
        router.applyUpdate(linkIndex, update);
        expectedFilters.get(linkIndex).applyUpdate(update);
      }

      for (int lookup = 0; lookup < 10; lookup++) {
        int firm = 1 + random.nextInt(FIRM_COUNT);
        ReportKind kind = ReportKind.values()[random.nextInt(ReportKind.values().length)];
        List<Integer> expected =
            expectedFilters.keySet().stream()
                .filter(index -> expectedFilters.get(index).isSelected(firm, kind))
                .toList();
        assertThat(router.findLinks(firm, kind)).containsExactly(expected.toArray(Integer[]::new));
      }
    }
  }

  private ReportSelection drawSelection() {
    return new ReportSelection(drawFirms(), drawFirms());
  }

  private FirmSet drawFirms() {
    return FirmSet.of(random.ints(random.nextInt(6), 1, FIRM_COUNT + 1).toArray());
  }
}
