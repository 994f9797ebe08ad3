package com.rivanne.node.matching;

import com.rivanne.cluster.shard.PageRequest;
import com.rivanne.cluster.shard.ReportRows;
import com.rivanne.cluster.shard.ReportSelection;
import com.rivanne.protocol.FirmSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Finds the pages of one scan that select a firm's reports of one topic. It has about one bucket of
 * adjacent firms for each selected range, so neither a look-up nor its size depends on the number
 * of firms.
 */
final class PageIndex {
  private final int bucketShift;
  // The ranges of bucket i are those from bucketStarts[i] to bucketStarts[i + 1].
  private final int[] bucketStarts;
  private final Range[] ranges;

  private record Range(int firstFirm, int lastFirm, long afterSequence, ReportPage page) {
    boolean contains(int firm) {
      return firm >= firstFirm && firm <= lastFirm;
    }
  }

  PageIndex(List<ReportPage> pages, Function<ReportSelection, FirmSet> firmsGetter) {
    List<Range> selected = listRanges(pages, firmsGetter);
    int lastFirm = selected.stream().mapToInt(Range::lastFirm).max().orElse(0);
    int firmsPerBucket = Math.max(1, lastFirm / (2 * selected.size() + 1));
    bucketShift = Integer.numberOfTrailingZeros(Integer.highestOneBit(firmsPerBucket));
    bucketStarts = new int[getBucket(lastFirm) + 2];
    for (Range range : selected) {
      for (int bucket = getBucket(range.firstFirm); bucket <= getBucket(range.lastFirm); bucket++) {
        bucketStarts[bucket]++;
      }
    }
    for (int bucket = 1; bucket < bucketStarts.length; bucket++) {
      bucketStarts[bucket] += bucketStarts[bucket - 1];
    }
    ranges = new Range[bucketStarts[bucketStarts.length - 1]];
    for (Range range : selected) {
      for (int bucket = getBucket(range.firstFirm); bucket <= getBucket(range.lastFirm); bucket++) {
        ranges[--bucketStarts[bucket]] = range;
      }
    }
  }

  /** Returns whether a page selects reports of {@code firm} through {@code throughSequence}. */
  boolean isSelected(int firm, long throughSequence) {
    int bucket = getBucket(firm);
    if (bucket + 1 >= bucketStarts.length) {
      return false;
    }
    for (int index = bucketStarts[bucket]; index < bucketStarts[bucket + 1]; index++) {
      if (ranges[index].contains(firm) && ranges[index].afterSequence < throughSequence) {
        return true;
      }
    }
    return false;
  }

  /**
   * Appends the only report of {@code rows} to each page that lacks it, and returns whether one of
   * them must send a frame. Requires {@link #isSelected}.
   */
  boolean appendReport(int firm, ReportRows rows) {
    boolean isFrameFull = false;
    int bucket = getBucket(firm);
    for (int index = bucketStarts[bucket]; index < bucketStarts[bucket + 1]; index++) {
      Range range = ranges[index];
      if (range.contains(firm) && rows.getLastSequence() > range.afterSequence) {
        isFrameFull |= range.page.appendReports(rows);
      }
    }
    return isFrameFull;
  }

  private int getBucket(int firm) {
    return firm >>> bucketShift;
  }

  private static List<Range> listRanges(
      List<ReportPage> pages, Function<ReportSelection, FirmSet> firmsGetter) {
    List<Range> selected = new ArrayList<>();
    for (ReportPage page : pages) {
      for (PageRequest.Part part : page.getParts()) {
        FirmSet firms = firmsGetter.apply(part.selection());
        long afterSequence = Math.max(part.afterSequence(), page.getScannedSequence());
        for (int index = 0; index < firms.getRangeCount(); index++) {
          selected.add(
              new Range(firms.getFirstFirm(index), firms.getLastFirm(index), afterSequence, page));
        }
      }
    }
    return selected;
  }
}
