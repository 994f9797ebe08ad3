package com.rivanne.replication.disk;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.FileFormat;
import com.rivanne.storage.StorageException;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the revisions through which each group's placement was unchanged. Those facts stay true,
 * so with an old, damaged or missing file the node only knows less. Every method blocks.
 */
public record PlacementFile(Directory root, UUID clusterId) {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlacementFile.class);
  private static final FileFormat FORMAT = new FileFormat("RVPL", 1);
  private static final String FILE_NAME = "placements";

  /** An inclusive range of revisions that all place a group on {@code nodeIds}. */
  public record Span(int firstRevision, int lastRevision, List<Integer> nodeIds) {
    private static Span readFrom(ByteReader reader) {
      return new Span(
          reader.readVarInt(),
          reader.readVarInt(),
          ListCodec.readList(reader, ByteReader::readVarInt));
    }

    private void writeTo(ByteWriter writer) {
      writer.writeVarInt(firstRevision);
      writer.writeVarInt(lastRevision);
      ListCodec.writeList(writer, nodeIds, (nodeId, target) -> target.writeVarInt(nodeId));
    }
  }

  /**
   * Returns the spans by group ID, or none if the file is missing, corrupt or another cluster's.
   */
  public List<Span> readSpans() {
    try {
      ByteReader reader = FORMAT.readFile(root, FILE_NAME);
      return reader.readString().equals(clusterId.toString())
          ? ListCodec.readList(reader, Span::readFrom)
          : List.of();
    } catch (CorruptDataException e) {
      return List.of();
    }
  }

  /** Only logs a failure. */
  public void writeSpans(List<Span> spans) {
    ByteWriter content = new ByteWriter();
    content.writeString(clusterId.toString());
    ListCodec.writeList(content, spans, Span::writeTo);
    try {
      FORMAT.replaceFile(root, FILE_NAME, content);
    } catch (StorageException e) {
      LOGGER.warn("Cannot write file {}: {}", FILE_NAME, e.getMessage());
    }
  }
}
