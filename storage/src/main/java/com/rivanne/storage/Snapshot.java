package com.rivanne.storage;

import java.util.List;

/** A replica's state after the log entry ({@code index}, {@code term}), and the files it needs. */
public record Snapshot(long index, long term, byte[] state, List<RetainedFile> files) {
  public Snapshot {
    files = List.copyOf(files);
  }
}
