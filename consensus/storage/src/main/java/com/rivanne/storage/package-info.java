/**
 * The write-ahead log, snapshots and block logs, on a {@code Directory}.
 *
 * <h2>Encoding and errors</h2>
 *
 * <p>Integers are little-endian, varints are LEB128, and checksums other than those of extents are
 * CRC-32C. A failed checksum, a failed read or a missing file raises {@code CorruptDataException},
 * which names the file. Another I/O error or an unsupported format version raises {@code
 * StorageException}. A failed sync is never retried.
 *
 * <h2>What is assumed of the disk</h2>
 *
 * <ul>
 *   <li>Synced data survives a power loss.
 *   <li>An unsynced write may be kept, lost or torn, but damages nothing outside its own byte
 *       range. The WAL needs this only for whole 4 KiB blocks.
 *   <li>After a failed sync, data may stay readable that no later sync stores. So a backup and the
 *       audit of an archive evict their files from the page cache before they read them. So does
 *       the WAL's recovery, because the scrubber may have cached a block during a direct write.
 *   <li>An unreadable block becomes readable when it is overwritten whole or freed. A change to a
 *       part of it fails.
 *   <li>Each creation, rename and deletion is atomic, and may be undone until its directory is
 *       synced.
 * </ul>
 */
package com.rivanne.storage;
