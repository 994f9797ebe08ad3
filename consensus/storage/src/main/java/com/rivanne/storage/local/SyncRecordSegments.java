package com.rivanne.storage.local;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.rivanne.storage.SyncRecord;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each node's {@link SyncRecord} in System V shared memory, which no file tool can copy or
 * restore, and which depends on no mount or environment variable.
 *
 * <p>A node has one <em>public</em> segment, which every user can write. It holds the random ID of
 * the node's last start on this machine. Each user's <em>private</em> segment holds a record, and
 * the ID of the start that wrote it. A record is valid only while the two IDs are equal, so any
 * start ends every other record, although no user can alter another's.
 *
 * <pre>
 * public  = nameHash:i64 startId:i64 mountNamespace:i64 directoryUri:cstring
 * private = nameHash:i64 startId:i64 record
 * </pre>
 */
public final class SyncRecordSegments {
  private static final Logger LOGGER = LoggerFactory.getLogger(SyncRecordSegments.class);
  // An unusual size tells these segments from those of other programs.
  private static final int SEGMENT_BYTES = 4073;
  private static final int PUBLIC_MODE = Integer.parseInt("666", 8);
  private static final int PRIVATE_MODE = Integer.parseInt("600", 8);
  private static final long NAME_HASH_OFFSET = 0;
  private static final long START_ID_OFFSET = Long.BYTES;
  private static final long RECORD_OFFSET = 2L * Long.BYTES;
  private static final long NAMESPACE_OFFSET = 2L * Long.BYTES;
  private static final long URI_OFFSET = 3L * Long.BYTES;

  private SyncRecordSegments() {}

  /**
   * Attaches the record {@code name} until this process ends. If that fails, returns a transient
   * one, with which the node restarts as it does after a reboot. Call it once in a process.
   */
  static SyncRecord openRecord(String name, Path dataDirectory) {
    try {
      return wrapRecord(attachRecord(name, getUserId(), dataDirectory));
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("After a restart, this node votes only once it has caught up: {}", e.toString());
      return SyncRecord.createTransient(new SecureRandom());
    }
  }

  /**
   * Deletes this user's segments whose data directory matches, as a reboot would. A path of another
   * mount namespace may name another directory, so its segments stay.
   */
  public static void deleteRecords(Predicate<Path> directoryFilter) throws IOException {
    List<SharedSegment> segments =
        SharedSegment.listSegments().stream()
            .filter(segment -> segment.byteCount() == SEGMENT_BYTES)
            .toList();
    for (SharedSegment segment : segments) {
      try {
        if (segment.mode() == PUBLIC_MODE) {
          deleteIfMatching(segment, segments, directoryFilter);
        }
      } catch (IOException | RuntimeException e) {
        LOGGER.debug("Ignoring shared memory segment {}", segment.id(), e);
      }
    }
  }

  /** Records a start, and returns the private segment that {@code keyUserId} selects. */
  static MemorySegment attachRecord(String name, long keyUserId, Path dataDirectory)
      throws IOException {
    deleteRecords(Files::notExists);
    long nameHash = computeHash(name);
    long startId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    MemorySegment publicMemory = attachSegment(nameHash, PUBLIC_MODE);
    long previousStartId =
        (long) JAVA_LONG.varHandle().getAndSet(publicMemory, START_ID_OFFSET, startId);
    writeDirectory(publicMemory, dataDirectory);
    SharedSegment.detachMemory(publicMemory);

    MemorySegment memory = attachSegment(computePrivateHash(nameHash, keyUserId), PRIVATE_MODE);
    if (memory.get(JAVA_LONG, START_ID_OFFSET) != previousStartId) {
      memory.asSlice(RECORD_OFFSET).fill((byte) 0);
    }
    JAVA_LONG.varHandle().setVolatile(memory, START_ID_OFFSET, startId);
    return memory;
  }

  static SyncRecord wrapRecord(MemorySegment memory) {
    return new SyncRecord(
        memory.asSlice(RECORD_OFFSET, SyncRecord.BYTES).asByteBuffer(), new SecureRandom());
  }

  /** The low half is a segment's key. It is odd, because the key 0 is {@code IPC_PRIVATE}. */
  static long computeHash(String name) {
    UUID hash = UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8));
    return hash.getLeastSignificantBits() | 1;
  }

  private static long computePrivateHash(long nameHash, long userId) {
    return computeHash(nameHash + "/" + userId);
  }

  private static MemorySegment attachSegment(long hash, int mode) throws IOException {
    SharedSegment segment = SharedSegment.openSegment((int) hash, SEGMENT_BYTES, mode);
    boolean isPrivate = mode == PRIVATE_MODE;
    if (segment.byteCount() != SEGMENT_BYTES
        || segment.mode() != mode
        || (isPrivate && segment.creatorUserId() != getUserId())) {
      throw new IOException("another program has created shared memory segment " + segment.id());
    }
    MemorySegment memory = segment.attachMemory();
    long storedHash =
        (long) JAVA_LONG.varHandle().compareAndExchange(memory, NAME_HASH_OFFSET, 0L, hash);
    // Two processes that shared a record could both continue one boot.
    if ((storedHash != 0 && storedHash != hash)
        || (isPrivate && SharedSegment.getSegment(segment.id()).attachCount() != 1)) {
      SharedSegment.detachMemory(memory);
      throw new IOException("another process uses shared memory segment " + segment.id());
    }
    return memory;
  }

  private static void writeDirectory(MemorySegment memory, Path dataDirectory) throws IOException {
    // Unlike a path's string, its URI keeps the bytes of every name in every locale.
    String uri = dataDirectory.toUri().toASCIIString();
    memory.setString(URI_OFFSET, URI_OFFSET + uri.length() < SEGMENT_BYTES ? uri : "");
    JAVA_LONG.varHandle().setVolatile(memory, NAMESPACE_OFFSET, getMountNamespace());
  }

  /** Attaches no private segment, which its node would take for a second process. */
  private static void deleteIfMatching(
      SharedSegment publicSegment, List<SharedSegment> segments, Predicate<Path> directoryFilter)
      throws IOException {
    MemorySegment memory = publicSegment.attachMemory();
    try {
      if (memory.get(JAVA_LONG, NAMESPACE_OFFSET) == getMountNamespace()
          && directoryFilter.test(Path.of(URI.create(memory.getString(URI_OFFSET))))) {
        int key = (int) computePrivateHash(memory.get(JAVA_LONG, NAME_HASH_OFFSET), getUserId());
        segments.stream()
            .filter(segment -> segment.key() == key)
            .forEach(SharedSegment::deleteSegment);
        publicSegment.deleteSegment();
      }
    } finally {
      SharedSegment.detachMemory(memory);
    }
  }

  private static long getUserId() throws IOException {
    return Integer.toUnsignedLong((int) Files.getAttribute(Path.of("/proc/self"), "unix:uid"));
  }

  private static long getMountNamespace() throws IOException {
    return (long) Files.getAttribute(Path.of("/proc/self/ns/mnt"), "unix:ino");
  }
}
