package com.rivanne.history.index;

import com.rivanne.history.layout.HistoryLayout;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Merges adjacent complete segments into one of the next level. It proceeds in slices of the hash
 * range, each about the size of a recent table, so that it neither holds a pooled thread for long
 * nor needs much memory. Used by one thread at a time.
 */
public final class SegmentMerge {
  private final List<IndexSegment> inputs;
  private final SegmentId outputId;
  private final int sliceCountLog2;
  private final EntryList entries = new EntryList(0);
  private @Nullable IndexSegment output;
  private @Nullable RunWriter writer;
  private int nextSlice;

  /** Prepares the merge without touching the disk. */
  public SegmentMerge(HistoryLayout layout, List<IndexSegment> inputs) {
    this.inputs = List.copyOf(inputs);
    SegmentId firstId = inputs.getFirst().getId();
    outputId = new SegmentId(firstId.firstTable(), firstId.level() + 1);
    sliceCountLog2 =
        Math.min(
            layout.getTableCountLog2(outputId.level()), layout.getPageCountLog2(firstId.level()));
  }

  public List<IndexSegment> getInputs() {
    return inputs;
  }

  /** Returns the merged segment, which is synced once {@link #isComplete}. */
  public IndexSegment getOutput() {
    return Objects.requireNonNull(output);
  }

  public boolean isComplete() {
    return nextSlice == 1 << sliceCountLog2;
  }

  public void mergeNextSlice() {
    long firstBlock = inputs.getFirst().getRuns().getFirst().firstBlock();
    if (writer == null) {
      output = inputs.getLast().createSibling(outputId);
      writer = output.startRun(firstBlock, inputs.getLast().getRuns().getLast().endBlock());
    }
    entries.clear(firstBlock);
    for (IndexSegment input : inputs) {
      for (IndexRun run : input.getRuns()) {
        int pageCount = run.getPageCount() >> sliceCountLog2;
        run.readPages(input.getFile(), nextSlice * pageCount, pageCount, entries::addEntry);
      }
    }
    EntryList sorted = entries.copySorted(sliceCountLog2);
    getOutput().addToFilter(sorted);
    writer.writeSlice(sorted, 1 << sliceCountLog2);
    nextSlice++;
    if (isComplete()) {
      getOutput().publishRun(writer);
      getOutput().syncFile();
    }
  }

  /** Closes the output of a merge that will not be used. The next restore deletes its file. */
  public void closeOutput() {
    if (output != null) {
      output.closeFile();
    }
  }
}
