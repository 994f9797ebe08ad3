package com.rivanne.storage.local;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A System V shared memory segment, as the kernel lists it. It has no name in any file system, and
 * lasts until it is deleted or the machine reboots.
 *
 * @param attachCount the number of mappings in all processes
 */
record SharedSegment(
    int key, int id, int mode, long byteCount, long attachCount, long creatorUserId) {
  private static final Path SEGMENT_TABLE = Path.of("/proc/sysvipc/shm");
  private static final int IPC_CREAT = 1 << 9;
  private static final int IPC_RMID = 0;
  private static final MethodHandle GET =
      Libc.linkFunction("shmget", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_INT));
  private static final MethodHandle ATTACH =
      Libc.linkFunction("shmat", FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle DETACH =
      Libc.linkFunction("shmdt", FunctionDescriptor.of(JAVA_INT, ADDRESS));
  private static final MethodHandle CONTROL =
      Libc.linkFunction("shmctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));

  /** Returns the segment of {@code key}, which is created and filled with zeros if it is absent. */
  static SharedSegment openSegment(int key, long byteCount, int mode) throws IOException {
    int id = (int) callFunction(GET, key, byteCount, IPC_CREAT | mode);
    if (id < 0) {
      throw new IOException("cannot open the shared memory segment with key 0x%x".formatted(key));
    }
    return getSegment(id);
  }

  static SharedSegment getSegment(int id) throws IOException {
    return listSegments().stream()
        .filter(segment -> segment.id() == id)
        .findFirst()
        .orElseThrow(() -> new IOException(SEGMENT_TABLE + " does not list segment " + id));
  }

  /** Returns the segments of all users. */
  static List<SharedSegment> listSegments() throws IOException {
    return Files.readAllLines(SEGMENT_TABLE).stream().skip(1).map(SharedSegment::parseRow).toList();
  }

  /** Maps the segment until {@link #detachMemory} or the end of the process. */
  @SuppressWarnings("restricted")
  MemorySegment attachMemory() throws IOException {
    var memory = (MemorySegment) callFunction(ATTACH, id, MemorySegment.NULL, 0);
    if (memory.address() == -1) {
      throw new IOException("cannot attach shared memory segment " + id);
    }
    return memory.reinterpret(byteCount);
  }

  static void detachMemory(MemorySegment memory) {
    callFunction(DETACH, memory);
  }

  /** Frees the key at once, and the memory after its last mapping. Needs the owner or root. */
  void deleteSegment() {
    callFunction(CONTROL, id, IPC_RMID, MemorySegment.NULL);
  }

  /** The columns are key, shmid, perms, size, cpid, lpid, nattch, uid, gid, cuid, and others. */
  private static SharedSegment parseRow(String row) {
    String[] cells = row.strip().split(" +", -1);
    return new SharedSegment(
        Integer.parseInt(cells[0]),
        Integer.parseInt(cells[1]),
        Integer.parseInt(cells[2], 8),
        Long.parseUnsignedLong(cells[3]),
        Long.parseLong(cells[6]),
        Long.parseLong(cells[9]));
  }

  private static Object callFunction(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new LinkageError("cannot call a shared memory function of type " + function.type(), e);
    }
  }
}
