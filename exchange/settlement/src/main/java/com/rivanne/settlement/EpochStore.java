package com.rivanne.settlement;

import com.rivanne.cluster.ledger.EpochSlice;
import com.rivanne.cluster.ledger.NetsPage;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.cluster.ledger.NetsRequest;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.storage.BlockLog;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.RetainedFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The settled epochs of one ledger replica, ordered by epoch and firm. Epochs without fills take no
 * space. Owned by the ledger's event loop, which never touches a file.
 *
 * <p>Slices are packed into the blocks of a {@link BlockLog}. Only size and the close of a day end
 * a block, so the files are a pure function of the committed log; the unfinished block belongs to
 * the snapshot. The latest slices, including all that are not written yet, are also cached,
 * unpacked.
 */
public final class EpochStore {
  private static final int FIRM_BITS = 24;
  static final int MAX_FIRM = (1 << FIRM_BITS) - 1;

  private static final String FILE_PREFIX = "epochs";
  private static final int BLOCK_VERSION = 1;

  private final BlockLog blocks;
  private final LedgerConfig config;
  private final WriteScheduler writeScheduler;
  private final NavigableMap<NetsPosition, StoredSlice> cachedSlicesByEnd = new TreeMap<>();
  private final ByteWriter openBlock = new ByteWriter();
  // Empty between calls.
  private final SequencedMap<Long, ByteBuffer> completeBlocksByKey = new LinkedHashMap<>();
  // The end of the slice before the open block, or before the first cached slice.
  private NetsPosition openBlockStart = NetsPosition.atStartOf(0);
  private NetsPosition cacheStart = openBlockStart;
  // The end of the last slice that readers of the block log can see.
  private NetsPosition writtenEnd = openBlockStart;
  // The value of writtenEnd once all submitted writes have finished.
  private NetsPosition submittedEnd = openBlockStart;
  private long cachedBytes;
  private long unwrittenBytes;
  private boolean openBlockStartsDay;

  /** Runs writes on a serial worker. */
  @FunctionalInterface
  public interface WriteScheduler {
    /** Runs {@code write} on the worker, and then {@code onWritten} on the event loop. */
    void submitWrite(Runnable write, Runnable onWritten);
  }

  /** Opens the store, which must be empty unless {@link #restoreSnapshot} follows. Blocks. */
  public EpochStore(Directory directory, LedgerConfig config, WriteScheduler writeScheduler) {
    this.blocks = BlockLog.open(directory, FILE_PREFIX, config.maxFileBytes());
    this.config = config;
    this.writeScheduler = writeScheduler;
    openBlock.writeByte(BLOCK_VERSION);
  }

  public void appendEpoch(SettledEpoch epoch) {
    boolean isEmpty = epoch.chunks().isEmpty();
    List<byte[]> chunks = isEmpty ? List.of(new byte[0]) : epoch.chunks();
    List<byte[]> storedChunks = isEmpty ? chunks : epoch.storedChunks();
    for (int index = 0; index < chunks.size() - 1; index++) {
      NetsReader nextChunk = new NetsReader().wrap(chunks.get(index + 1));
      nextChunk.nextFirm();
      EpochSlice slice = new EpochSlice(epoch.epoch(), chunks.get(index), null);
      appendSlice(new StoredSlice(slice, nextChunk.getFirm()), storedChunks.get(index));
    }
    appendSlice(
        new StoredSlice(new EpochSlice(epoch.epoch(), chunks.getLast(), epoch.summary()), 0),
        storedChunks.getLast());
    submitCompleteBlocks();
  }

  /** Makes the epochs after {@code closeEpoch} start a file, so that a day can be dropped whole. */
  void endDay(long closeEpoch) {
    if (openBlock.getLength() > 1) {
      completeOpenBlock(cachedSlicesByEnd.lastKey());
      submitCompleteBlocks();
    }
    openBlockStart = NetsPosition.atStartOf(closeEpoch + 1);
    openBlockStartsDay = true;
  }

  /** Drops the days through {@code closeEpoch}, and passes their files' names to the callback. */
  void dropDays(long closeEpoch, Consumer<List<String>> callback) {
    long endKey = toBlockKey(NetsPosition.atStartOf(closeEpoch + 1));
    List<String> fileNames = new ArrayList<>();
    writeScheduler.submitWrite(
        () -> fileNames.addAll(blocks.dropFilesBefore(endKey)), () -> callback.accept(fileNames));
  }

  /** Returns a reader of the slices appended so far. */
  SliceReader openSliceReader() {
    return new SliceReader(
        blocks, writtenEnd, new TreeMap<>(cachedSlicesByEnd.tailMap(writtenEnd, false)));
  }

  /** Returns whether the caller must wait for a write to finish before it appends more. */
  public boolean isWriteQueueFull() {
    return unwrittenBytes > config.cacheBytes();
  }

  /**
   * Returns a task for any worker that produces the page for {@code request}. The task may throw
   * {@link CorruptDataException}.
   *
   * @param settledEpoch every epoch with fills through this one has been appended
   */
  public Supplier<NetsPage> prepareRead(NetsRequest request, long settledEpoch) {
    PageBuilder page = new PageBuilder(request, settledEpoch);
    if (request.from().compareTo(cacheStart) < 0) {
      SliceReader reader = openSliceReader();
      return () -> readSlices(reader, page);
    }
    List<StoredSlice> slices = new ArrayList<>();
    long sliceBytes = 0;
    for (StoredSlice slice : cachedSlicesByEnd.tailMap(request.from(), false).values()) {
      slices.add(slice);
      sliceBytes += slice.estimateHeapBytes();
      if (sliceBytes >= PageBuilder.MAX_SCANNED_BYTES) {
        break;
      }
    }
    boolean reachesEnd = sliceBytes < PageBuilder.MAX_SCANNED_BYTES;
    return () -> {
      if (slices.stream().allMatch(page::addSlice) && reachesEnd) {
        page.skipToEnd();
      }
      return page.buildPage();
    };
  }

  /**
   * Copies the state. The returned function must run on the write scheduler's worker, ahead of any
   * later write. It encodes the copy, and syncs and returns the files.
   */
  public Function<ByteWriter, List<RetainedFile>> captureSnapshot() {
    ByteWriter state = new ByteWriter();
    openBlockStart.writeTo(state);
    submittedEnd.writeTo(state);
    state.writeBoolean(openBlockStartsDay);
    state.writeByteArray(openBlock.toByteArray());
    return writer -> {
      writer.writeBytes(state);
      return blocks.syncFiles();
    };
  }

  /** Restores the output of {@link #captureSnapshot} into a store that was just opened. */
  public void restoreSnapshot(ByteReader reader) {
    openBlockStart = NetsPosition.readFrom(reader);
    submittedEnd = NetsPosition.readFrom(reader);
    openBlockStartsDay = reader.readBoolean();
    cacheStart = submittedEnd;
    writtenEnd = submittedEnd;
    decodeBlock(reader.readByteArray())
        .forEach(stored -> appendSlice(stored, stored.slice().rows()));
    submitCompleteBlocks();
  }

  /** Closes the files. Call on a worker once no write is queued. */
  public void closeFiles() {
    blocks.close();
  }

  private void appendSlice(StoredSlice slice, byte[] storedRows) {
    NetsPosition end = slice.getEnd();
    cachedSlicesByEnd.put(end, slice);
    cachedBytes += slice.estimateHeapBytes();
    slice.withRows(storedRows).writeTo(openBlock);
    if (openBlock.getLength() >= config.blockBytes()) {
      completeOpenBlock(end);
    }
  }

  private void completeOpenBlock(NetsPosition end) {
    completeBlocksByKey.put(toBlockKey(openBlockStart), ByteBuffer.wrap(openBlock.toByteArray()));
    openBlock.clear();
    openBlock.writeByte(BLOCK_VERSION);
    openBlockStart = end;
    submittedEnd = end;
  }

  /** One task writes all blocks of an epoch, which saves most system calls and wake-ups. */
  private void submitCompleteBlocks() {
    if (completeBlocksByKey.isEmpty()) {
      return;
    }
    boolean startsDay = openBlockStartsDay;
    openBlockStartsDay = false;
    NetsPosition end = submittedEnd;
    long[] keys = completeBlocksByKey.keySet().stream().mapToLong(Long::longValue).toArray();
    List<ByteBuffer> payloads = List.copyOf(completeBlocksByKey.values());
    completeBlocksByKey.clear();
    long byteCount = payloads.stream().mapToLong(ByteBuffer::remaining).sum();
    unwrittenBytes += byteCount;
    writeScheduler.submitWrite(
        () -> blocks.appendBuffers(keys, payloads, startsDay),
        () -> {
          unwrittenBytes -= byteCount;
          writtenEnd = end;
          evictSlices();
        });
  }

  private void evictSlices() {
    while (cachedBytes > config.cacheBytes() && cacheStart.compareTo(writtenEnd) < 0) {
      StoredSlice oldest = Objects.requireNonNull(cachedSlicesByEnd.pollFirstEntry()).getValue();
      cachedBytes -= oldest.estimateHeapBytes();
      cacheStart = oldest.getEnd();
    }
  }

  private static NetsPage readSlices(SliceReader reader, PageBuilder page) {
    try (reader) {
      StoredSlice slice;
      do {
        slice = reader.findSlice(page.findNextRequestedPosition());
      } while (slice != null && page.addSlice(slice));
      if (slice == null) {
        page.skipToEnd();
      }
    }
    return page.buildPage();
  }

  static List<StoredSlice> decodeBlock(byte[] block) {
    ByteReader reader = new ByteReader(block);
    FormatVersions.checkVersion(reader, BLOCK_VERSION, "epoch block");
    List<StoredSlice> slices = new ArrayList<>();
    while (reader.hasRemaining()) {
      slices.add(StoredSlice.readFrom(reader));
    }
    return slices;
  }

  static long toBlockKey(NetsPosition position) {
    return (position.epoch() << FIRM_BITS) | Math.min(position.firm(), MAX_FIRM);
  }
}
