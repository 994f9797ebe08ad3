package com.rivanne.testkit.disk;

import com.rivanne.storage.Directory;
import com.rivanne.storage.StorageFile;

/** The ways in which one file of a {@link MemoryDisk} can be damaged durably. */
public enum FileDamage {
  FLIP_BIT,
  TRUNCATE,
  DELETE,
  /** A byte is lost, and reads of it fail as with {@code EIO}. */
  READ_ERROR,
  EMPTY;

  /** Damages all or the middle of the file at {@code path}. */
  public void applyTo(MemoryDisk disk, String path) {
    int nameOffset = path.lastIndexOf('/') + 1;
    Directory directory = new MemoryDirectory(disk, path.substring(0, nameOffset));
    try (StorageFile file = directory.openFile(path.substring(nameOffset))) {
      int position = Math.toIntExact(file.getLength() / 2);
      switch (this) {
        case FLIP_BIT -> disk.flipBit(path, position);
        case READ_ERROR -> disk.loseByte(path, position);
        case EMPTY -> file.truncate(0);
        case TRUNCATE -> file.truncate(position);
        case DELETE -> directory.deleteFile(file.getName());
      }
      file.sync();
    }
    directory.sync();
  }
}
