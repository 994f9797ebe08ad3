package com.rivanne.node.matching;

import com.rivanne.cluster.shard.FeedFilter;
import com.rivanne.cluster.shard.FeedUpdate;
import com.rivanne.cluster.shard.ReportRows;
import com.rivanne.cluster.shard.ReportSelection;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Finds the gateway links that select a report in constant time, however many there are. A
 * <i>route</i> is a set of link indexes. Firms with equal routes share one, so the table costs two
 * bytes for each firm. Owned by one event loop, whose shards share it.
 */
final class ReportRouter {
  private static final char UNKNOWN_ROUTE = 0;
  private static final char MIXED_ROUTES = Character.MAX_VALUE;
  private static final int FIRMS_PER_BLOCK = 16;
  private static final int[] NO_LINKS = {};
  private static final int MAX_SPARE_COUNT = 32;

  private final List<FeedFilter> filters = new ArrayList<>();
  private final Queue<ReportRows> spareRows = new ConcurrentLinkedQueue<>();
  private final BitSet openLinks = new BitSet();
  private final RouteTable fillRoutes = new RouteTable(ReportKind.FILL);
  private final RouteTable orderEventRoutes = new RouteTable(ReportKind.ACCEPTED);
  private ReportRows[] rowsByLink = {};

  /** Returns the index of a new link, whose filter is empty. */
  int addLink() {
    int linkIndex = openLinks.nextClearBit(0);
    openLinks.set(linkIndex);
    if (linkIndex == filters.size()) {
      filters.add(new FeedFilter());
      rowsByLink = Arrays.copyOf(rowsByLink, linkIndex + 1);
      rowsByLink[linkIndex] = new ReportRows();
    }
    return linkIndex;
  }

  void removeLink(int linkIndex) {
    openLinks.clear(linkIndex);
    filters.set(linkIndex, new FeedFilter());
    fillRoutes.clearRoutes();
    orderEventRoutes.clearRoutes();
    onFilterChange();
  }

  FeedFilter getFilter(int linkIndex) {
    return filters.get(linkIndex);
  }

  /**
   * Returns the link's buffer, which a shard may use while it applies an entry. One for all shards
   * stays in the CPU cache.
   */
  ReportRows getRows(int linkIndex) {
    return rowsByLink[linkIndex];
  }

  /** Returns the link's buffer, which {@link #recycleRows} must get back, and replaces it. */
  ReportRows takeRows(int linkIndex) {
    ReportRows rows = rowsByLink[linkIndex];
    ReportRows spare = spareRows.poll();
    rowsByLink[linkIndex] = spare != null ? spare : new ReportRows();
    return rows;
  }

  /** Thread-safe. */
  void recycleRows(ReportRows rows) {
    rows.clear();
    // A stall of another loop takes more buffers, which then become garbage.
    if (spareRows.size() < MAX_SPARE_COUNT) {
      spareRows.add(rows);
    }
  }

  void applyUpdate(int linkIndex, FeedUpdate update) {
    filters.get(linkIndex).applyUpdate(update);
    for (ReportSelection changed : List.of(update.added(), update.removed())) {
      fillRoutes.clearRoutes(changed.fillFirms());
      orderEventRoutes.clearRoutes(changed.orderEventFirms());
    }
    onFilterChange();
  }

  /** Returns link indexes in an array that must not be modified. */
  int[] findLinks(int firm, ReportKind kind) {
    return (kind == ReportKind.FILL ? fillRoutes : orderEventRoutes).findLinks(firm);
  }

  private void onFilterChange() {
    fillRoutes.onFilterChange();
    orderEventRoutes.onFilterChange();
  }

  /**
   * A cache of the filters for one topic, filled on demand in blocks of adjacent firms. These often
   * share a route, which is then found in a table small enough to stay in the CPU cache.
   */
  private final class RouteTable {
    private final ReportKind kind;
    private final Map<BitSet, Integer> routeIdByLinks = new HashMap<>();
    private char[] routeIdByBlock = {};
    private char[] routeIdByFirm = {};
    private int[][] routes = new int[2][];
    private boolean anyFirmSelected;

    /** {@code kind} is any kind of the topic. */
    RouteTable(ReportKind kind) {
      this.kind = kind;
    }

    int[] findLinks(int firm) {
      if (!anyFirmSelected) {
        return NO_LINKS;
      }
      int block = firm / FIRMS_PER_BLOCK;
      if (block >= routeIdByBlock.length || routeIdByBlock[block] == UNKNOWN_ROUTE) {
        computeRoutes(block);
      }
      char routeId = routeIdByBlock[block];
      return routes[routeId == MIXED_ROUTES ? routeIdByFirm[firm] : routeId];
    }

    void onFilterChange() {
      anyFirmSelected = filters.stream().anyMatch(filter -> filter.selectsAnyFirm(kind));
    }

    void clearRoutes() {
      routeIdByLinks.clear();
      Arrays.fill(routeIdByBlock, UNKNOWN_ROUTE);
    }

    void clearRoutes(FirmSet firms) {
      for (int range = 0; range < firms.getRangeCount(); range++) {
        int endBlock =
            Math.min(firms.getLastFirm(range) / FIRMS_PER_BLOCK + 1, routeIdByBlock.length);
        int firstBlock = Math.min(firms.getFirstFirm(range) / FIRMS_PER_BLOCK, endBlock);
        Arrays.fill(routeIdByBlock, firstBlock, endBlock, UNKNOWN_ROUTE);
      }
    }

    private void computeRoutes(int block) {
      if (block >= routeIdByBlock.length) {
        routeIdByBlock =
            Arrays.copyOf(routeIdByBlock, Math.max(block + 1, 2 * routeIdByBlock.length));
        routeIdByFirm = Arrays.copyOf(routeIdByFirm, routeIdByBlock.length * FIRMS_PER_BLOCK);
      }
      if (routeIdByLinks.size() + FIRMS_PER_BLOCK >= MIXED_ROUTES) {
        clearRoutes();
      }
      int firstFirm = block * FIRMS_PER_BLOCK;
      boolean mixed = false;
      for (int firm = firstFirm; firm < firstFirm + FIRMS_PER_BLOCK; firm++) {
        routeIdByFirm[firm] = computeRouteId(firm);
        mixed |= routeIdByFirm[firm] != routeIdByFirm[firstFirm];
      }
      routeIdByBlock[block] = mixed ? MIXED_ROUTES : routeIdByFirm[firstFirm];
    }

    private char computeRouteId(int firm) {
      BitSet links = new BitSet();
      for (int linkIndex = 0; linkIndex < filters.size(); linkIndex++) {
        links.set(linkIndex, filters.get(linkIndex).isSelected(firm, kind));
      }
      return (char) routeIdByLinks.computeIfAbsent(links, this::addRoute).intValue();
    }

    private int addRoute(BitSet links) {
      int routeId = routeIdByLinks.size() + 1;
      if (routeId == routes.length) {
        routes = Arrays.copyOf(routes, 2 * routeId);
      }
      routes[routeId] = links.stream().toArray();
      return routeId;
    }
  }
}
