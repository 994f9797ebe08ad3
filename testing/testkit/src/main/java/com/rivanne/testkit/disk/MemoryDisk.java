package com.rivanne.testkit.disk;

import com.rivanne.storage.Directory;
import com.rivanne.storage.StorageException;
import com.rivanne.storage.StorageFile;
import com.rivanne.storage.SyncRecord;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory file system with seeded faults. Thread-safe: its monitor guards all of its
 * directories and files.
 *
 * <p>Paths are relative to the root, as in {@code wal/00000001.wal}. A {@link Directory} stays
 * valid across every fault, whereas open files do not survive a restart.
 */
public final class MemoryDisk {
  /** The unit of torn writes and of alignment. Small, so that small writes tear too. */
  public static final int BLOCK_BYTES = 64;

  private static final long UNLIMITED = Long.MAX_VALUE;

  private final RandomGenerator random;
  private final int alignmentBytes;
  private final SortedMap<String, DirectoryEntries> directoriesByPrefix = new TreeMap<>();
  private final RandomGenerator lineageRandom;
  private final RandomGenerator cacheRandom;
  private double cacheHitProbability;
  // The memory of the machine, which survives everything but a reboot.
  private ByteBuffer syncRecordMemory = ByteBuffer.allocate(SyncRecord.BYTES);
  private long capacityBytes = UNLIMITED;
  private long quotaBytes = UNLIMITED;
  private volatile @Nullable Runnable spaceRetryDelay;
  private long operationCount;
  private long crashOperationCount = UNLIMITED;
  private boolean shouldFailNextSync;
  private int bootCount;
  private int openFileCount;
  private int evictionCount;

  public MemoryDisk(long seed) {
    this(seed, BLOCK_BYTES);
  }

  /**
   * {@code alignmentBytes} is what its directories report, so that it can hold a real disk's log.
   */
  public MemoryDisk(long seed, int alignmentBytes) {
    this.alignmentBytes = alignmentBytes;
    this.random = new SplittableRandom(seed);
    lineageRandom = new SplittableRandom(seed).split();
    cacheRandom = new SplittableRandom(~seed);
  }

  /** Sets how often {@link StorageFile#readIfCached} succeeds, which at first is never. */
  public synchronized void setCacheHitProbability(double probability) {
    cacheHitProbability = probability;
  }

  boolean drawCacheHit() {
    return cacheRandom.nextDouble() < cacheHitProbability;
  }

  public Directory getRoot() {
    return new MemoryDirectory(this, "");
  }

  /**
   * Simulates the death of the process: closes open files and cancels a pending crash or sync
   * failure. Unsynced changes stay visible, and a later power loss can still drop them.
   */
  public synchronized void restartProcess() {
    bootCount++;
    openFileCount = 0;
    crashOperationCount = UNLIMITED;
    shouldFailNextSync = false;
  }

  /** Restarts the process, and clears the machine's {@link SyncRecord}. */
  public synchronized void rebootMachine() {
    restartProcess();
    syncRecordMemory = ByteBuffer.allocate(SyncRecord.BYTES);
  }

  /** Reboots the machine, and keeps, tears or drops each unsynced change independently. */
  public synchronized void losePower() {
    rebootMachine();
    directoriesByPrefix.values().forEach(entries -> entries.losePower(random));
  }

  /**
   * Lets {@code count} more modifying operations succeed. Each later one throws {@link
   * SimulatedCrashException} until a restart. A write-through write counts as a write and a sync.
   */
  public synchronized void crashAfterOperations(long count) {
    crashOperationCount = operationCount + count;
  }

  /** Returns the number of modifying operations so far. */
  public synchronized long getOperationCount() {
    return operationCount;
  }

  /** Makes the next file sync throw {@link StorageException} and never persist its changes. */
  public synchronized void failNextSync() {
    shouldFailNextSync = true;
  }

  /**
   * Makes writes wait that would grow the files beyond {@code capacityBytes} in total, as on a full
   * {@code LocalDirectory}. Waiting requires {@link #setSpaceRetryDelay}.
   */
  public synchronized void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public synchronized boolean isCapacityLimited() {
    return capacityBytes != UNLIMITED;
  }

  /** Sets what a write that lacks space runs between its attempts, without this disk's monitor. */
  public void setSpaceRetryDelay(Runnable spaceRetryDelay) {
    this.spaceRetryDelay = spaceRetryDelay;
  }

  /**
   * Makes writes fail that would grow the files beyond {@code quotaBytes} in total. Like a user
   * quota, the limit does not show in the free space.
   */
  public synchronized void setQuotaBytes(long quotaBytes) {
    this.quotaBytes = quotaBytes;
  }

  public synchronized long getUsedBytes() {
    return directoriesByPrefix.values().stream()
        .flatMap(entries -> entries.getFiles().values().stream())
        .mapToLong(Inode::getLength)
        .sum();
  }

  public synchronized int getOpenFileCount() {
    return openFileCount;
  }

  /** Returns the number of calls of {@link StorageFile#evictPrefix}. */
  public synchronized int getEvictionCount() {
    return evictionCount;
  }

  /** Returns the paths of all files, sorted. */
  public synchronized List<String> listPaths() {
    return List.copyOf(collectInodesByPath().keySet());
  }

  /** Durably flips a random bit of the byte at {@code position}. */
  public synchronized void flipBit(String path, int position) {
    Inode inode = Objects.requireNonNull(collectInodesByPath().get(path), path);
    inode.flipBit(Objects.checkIndex(position, inode.getLength()), random.nextInt(Byte.SIZE));
  }

  /**
   * Destroys the byte at {@code position}. Reads of it fail, and so do changes to a part of its
   * block, until the whole block is overwritten or freed.
   */
  public synchronized void loseByte(String path, int position) {
    flipBit(path, position);
    Objects.requireNonNull(collectInodesByPath().get(path)).markUnreadable(position);
  }

  /** Flips a bit in a random non-empty file that matches, and returns its path or else null. */
  public synchronized @Nullable String flipRandomBit(Predicate<String> pathFilter) {
    var candidates =
        collectInodesByPath().entrySet().stream()
            .filter(file -> file.getValue().getLength() > 0 && pathFilter.test(file.getKey()))
            .toList();
    if (candidates.isEmpty()) {
      return null;
    }
    var file = candidates.get(random.nextInt(candidates.size()));
    flipBit(file.getKey(), random.nextInt(file.getValue().getLength()));
    return file.getKey();
  }

  /** Restarts the process with an empty disk. */
  public synchronized void wipeFiles() {
    restartProcess();
    directoriesByPrefix.clear();
  }

  /** Copies the visible contents of all files, as an atomic backup would. */
  public synchronized Image captureImage() {
    SortedMap<String, byte[]> contentsByPath = new TreeMap<>();
    collectInodesByPath().forEach((path, inode) -> contentsByPath.put(path, inode.copyBytes()));
    return new Image(contentsByPath);
  }

  /** Restarts the process with exactly the files of {@code image}, which any disk may have made. */
  public synchronized void restoreImage(Image image) {
    wipeFiles();
    image.contentsByPath().forEach(this::restoreFile);
    directoriesByPrefix.values().forEach(DirectoryEntries::sync);
  }

  synchronized SyncRecord openSyncRecord() {
    return new SyncRecord(syncRecordMemory, lineageRandom);
  }

  int getAlignmentBytes() {
    return alignmentBytes;
  }

  synchronized DirectoryEntries getEntries(String prefix) {
    return directoriesByPrefix.computeIfAbsent(prefix, _ -> new DirectoryEntries());
  }

  synchronized long getUsableBytes() {
    return capacityBytes == UNLIMITED ? UNLIMITED : Math.max(0, capacityBytes - getUsedBytes());
  }

  void waitForSpace(String name) {
    Objects.requireNonNull(spaceRetryDelay, "a write to " + name + " lacks space and cannot wait")
        .run();
  }

  synchronized void verifyQuota(String name, long growthBytes) {
    if (quotaBytes != UNLIMITED && growthBytes > Math.max(0, quotaBytes - getUsedBytes())) {
      throw new StorageException(
          "cannot write " + name + ": quota of " + quotaBytes + " bytes exceeded");
    }
  }

  synchronized int getBootCount() {
    return bootCount;
  }

  synchronized void addOpenFiles(int count) {
    openFileCount += count;
  }

  synchronized void countEviction() {
    evictionCount++;
  }

  synchronized void beginOperation() {
    if (operationCount == crashOperationCount) {
      throw new SimulatedCrashException();
    }
    operationCount++;
  }

  synchronized void syncInode(String name, Inode inode) {
    beginOperation();
    if (shouldFailNextSync) {
      shouldFailNextSync = false;
      inode.abandonUnsyncedChanges();
      throw new StorageException("cannot sync " + name + ": simulated I/O error");
    }
    inode.sync();
  }

  private void restoreFile(String path, byte[] contents) {
    Inode inode = new Inode();
    inode.write(0, contents);
    inode.sync();
    int nameOffset = path.lastIndexOf('/') + 1;
    getEntries(path.substring(0, nameOffset))
        .applyChange(files -> files.put(path.substring(nameOffset), inode));
  }

  private SortedMap<String, Inode> collectInodesByPath() {
    SortedMap<String, Inode> inodesByPath = new TreeMap<>();
    directoriesByPrefix.forEach(
        (prefix, entries) ->
            entries.getFiles().forEach((name, inode) -> inodesByPath.put(prefix + name, inode)));
    return inodesByPath;
  }

  /** A backup of a disk. */
  public record Image(SortedMap<String, byte[]> contentsByPath) {}
}
