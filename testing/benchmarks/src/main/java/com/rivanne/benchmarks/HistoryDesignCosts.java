package com.rivanne.benchmarks;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.matching.entry.RequestRowReader;
import com.rivanne.matching.entry.RequestRowWriter;
import com.rivanne.matching.entry.StreamAliases;
import com.rivanne.storage.local.PageCache;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** A prototype of the costs that PackingPrototype's designs add: copying blocks, and log reads. */
public final class HistoryDesignCosts {
  private static final int REQUESTS_PER_BLOCK = 350;
  private static final int BLOCK_BYTES = 4750;
  private static final int SHARD_COUNT = 64;
  private static final int RECORD_BYTES = 16 << 10;

  private record Entry(long position, int length, int requestCount) {}

  private HistoryDesignCosts() {}

  public static void main(String[] arguments) throws IOException, GeneralSecurityException {
    for (int round = 0; round < 4; round++) {
      measureTransfer();
    }
    Path path = Files.createTempFile(Path.of(arguments[0]), "log", "");
    try (FileChannel log = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      List<Entry> entries = writeLog(log);
      for (int round = 0; round < 12; round++) {
        boolean cold = round >= 9;
        if (cold) {
          PageCache.evictFile(path);
        }
        double entriesUs = readEntries(log, entries);
        if (cold) {
          PageCache.evictFile(path);
        }
        System.out.printf(
            "cold=%b: %.1f us for a block's entries, %.1f us for one block%n",
            cold, entriesUs, readBlocks(log));
      }
    } finally {
      Files.delete(path);
    }
  }

  /** Encrypts, sends, receives and decrypts full records over loopback, on one thread. */
  private static void measureTransfer() throws IOException, GeneralSecurityException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (ServerSocketChannel server = ServerSocketChannel.open().bind(address);
        SocketChannel sender = SocketChannel.open(server.getLocalAddress());
        SocketChannel receiver = server.accept()) {
      sender.socket().setTcpNoDelay(true);
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      var key = new SecretKeySpec(new byte[16], "AES");
      byte[] plain = new byte[RECORD_BYTES];
      byte[] sealed = new byte[RECORD_BYTES + 16];
      int recordCount = 40_000;
      long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (int record = 0; record < recordCount; record++) {
        var nonce = new GCMParameterSpec(128, ByteBuffer.allocate(12).putInt(record).array());
        cipher.init(Cipher.ENCRYPT_MODE, key, nonce);
        cipher.doFinal(plain, 0, plain.length, sealed);
        sender.write(ByteBuffer.wrap(sealed));
        for (ByteBuffer target = ByteBuffer.wrap(sealed); target.hasRemaining(); ) {
          receiver.read(target);
        }
        cipher.init(Cipher.DECRYPT_MODE, key, nonce);
        cipher.doFinal(sealed, 0, sealed.length, plain);
      }
      long cpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
      System.out.printf("transfer: %.2f ns a byte%n", (double) cpuNs / recordCount / RECORD_BYTES);
    }
  }

  /** Writes one shard's entries, each followed by the room that the other shards' would take. */
  private static List<Entry> writeLog(FileChannel log) throws IOException {
    List<Entry> entries = new ArrayList<>();
    try (var recorder = new FlowRecorder(Venue.EVENT_LOOP, Traffic.OPEN, 32)) {
      List<Round> rounds = new ArrayList<>(recorder.recordFilling());
      rounds.addAll(recorder.recordBurst(2_000_000));
      RequestRowWriter writer = new RequestRowWriter(1);
      RequestRecord record = new RequestRecord();
      Set<Long> streams = new HashSet<>();
      long requestCount = 0;
      long streamCount = 0;
      for (Round round : rounds) {
        for (Round.Entry entry : round.entries()) {
          if (entry.shard() == 3 && entry.requestCount() > 0) {
            for (ByteReader batch = new ByteReader(entry.batch()); batch.hasRemaining(); ) {
              writer.addRecord(record.readFrom(batch));
              streamCount += streams.add(record.getStreamId()) ? 1 : 0;
              if (++requestCount % REQUESTS_PER_BLOCK == 0) {
                streams.clear();
              }
            }
            ByteWriter rows = new ByteWriter();
            writer.finishRows(rows);
            entries.add(new Entry(log.position(), rows.getLength(), entry.requestCount()));
            log.write(ByteBuffer.wrap(Arrays.copyOf(rows.getArray(), SHARD_COUNT * rows.getLength())));
          }
        }
      }
      log.force(false);
      System.out.printf(
          "%.1f B of rows a request, %.1f requests an entry, %d streams a block%n",
          (double) log.size() / SHARD_COUNT / requestCount,
          (double) requestCount / entries.size(),
          streamCount * REQUESTS_PER_BLOCK / requestCount);
    }
    return entries;
  }

  /** Reads in order, since an entry needs the aliases that the earlier ones leave. */
  private static double readEntries(FileChannel log, List<Entry> entries) throws IOException {
    RequestRowReader reader = new RequestRowReader();
    StreamAliases aliases = new StreamAliases();
    RequestRecord[] records = new RequestRecord[96];
    Arrays.setAll(records, _ -> new RequestRecord());
    byte[] bytes = new byte[1 << 20];
    long requestCount = 0;
    long startNs = System.nanoTime();
    for (Entry entry : entries) {
      readBytes(log, entry.position(), bytes, entry.length());
      ByteReader rows = new ByteReader(bytes, 0, entry.length());
      reader.startRows(rows);
      for (int count = 0; count < entry.requestCount(); ) {
        count += reader.readRecords(rows, aliases, records);
      }
      requestCount += entry.requestCount();
    }
    return (System.nanoTime() - startNs) / 1e3 / requestCount * REQUESTS_PER_BLOCK;
  }

  private static double readBlocks(FileChannel log) throws IOException {
    byte[] bytes = new byte[BLOCK_BYTES];
    int blockCount = 300;
    long step = log.size() / blockCount;
    long startNs = System.nanoTime();
    for (int block = 0; block < blockCount; block++) {
      readBytes(log, block * 7L % blockCount * step, bytes, BLOCK_BYTES);
    }
    return (System.nanoTime() - startNs) / 1e3 / blockCount;
  }

  private static void readBytes(FileChannel log, long position, byte[] bytes, int length)
      throws IOException {
    log.read(ByteBuffer.wrap(bytes, 0, length), position);
    new CRC32C().update(bytes, 0, length);
  }
}
