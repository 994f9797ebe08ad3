package com.rivanne.cli.history;

import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillCodec;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.Side;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Groups a stream of fills by firm through a temporary file. One thread adds the fills and calls
 * {@link #flushBuffers}; any threads may then read them.
 */
final class FillsByFirm implements Closeable {
  private final FileChannel file;
  private final int maxBufferedBytes;
  private final Map<Integer, ByteWriter> buffersByFirm = new HashMap<>();
  private final Map<Integer, List<Chunk>> chunksByFirm = new HashMap<>();
  private int bufferedBytes;
  private long fileLength;

  private record Chunk(long offset, int length) {}

  /** Creates {@code temporaryFile}, which is deleted on close. */
  FillsByFirm(Path temporaryFile, int maxBufferedBytes) throws IOException {
    this.maxBufferedBytes = maxBufferedBytes;
    file =
        FileChannel.open(
            temporaryFile,
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  void addFill(Fill fill) {
    bufferFill(fill.getFirm(Side.BUY), fill);
    if (fill.getFirm(Side.SELL) != fill.getFirm(Side.BUY)) {
      bufferFill(fill.getFirm(Side.SELL), fill);
    }
    if (bufferedBytes >= maxBufferedBytes) {
      flushBuffers();
    }
  }

  /** Appends one chunk to the file for each firm that has buffered fills. */
  void flushBuffers() {
    buffersByFirm.forEach(this::writeChunk);
    buffersByFirm.clear();
    bufferedBytes = 0;
  }

  boolean hasFills(int firm) {
    return chunksByFirm.containsKey(firm);
  }

  /** Passes the fills of {@code firm} to {@code consumer} in the order in which they were added. */
  void readFills(int firm, Consumer<Fill> consumer) {
    Fill fill = new Fill();
    for (Chunk chunk : chunksByFirm.getOrDefault(firm, List.of())) {
      ByteReader rows = new ByteReader(readChunk(chunk));
      while (rows.hasRemaining()) {
        new FillCodec(true).readFill(rows, fill);
        consumer.accept(fill);
      }
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void bufferFill(int firm, Fill fill) {
    ByteWriter buffer = buffersByFirm.computeIfAbsent(firm, _ -> new ByteWriter());
    int previousLength = buffer.getLength();
    // A codec's deltas are for the fills of one shard, so each fill gets a new codec.
    new FillCodec(true).writeFill(buffer, fill);
    bufferedBytes += buffer.getLength() - previousLength;
  }

  private void writeChunk(int firm, ByteWriter buffer) {
    chunksByFirm
        .computeIfAbsent(firm, _ -> new ArrayList<>())
        .add(new Chunk(fileLength, buffer.getLength()));
    ByteBuffer bytes = ByteBuffer.wrap(buffer.getArray(), 0, buffer.getLength());
    try {
      while (bytes.hasRemaining()) {
        fileLength += file.write(bytes, fileLength);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private byte[] readChunk(Chunk chunk) {
    byte[] content = new byte[chunk.length()];
    ByteBuffer bytes = ByteBuffer.wrap(content);
    try {
      while (bytes.hasRemaining()) {
        if (file.read(bytes, chunk.offset() + bytes.position()) < 0) {
          throw new EOFException("the temporary file of fills ends inside " + chunk);
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return content;
  }
}
