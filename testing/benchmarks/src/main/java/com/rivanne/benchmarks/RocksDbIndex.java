package com.rivanne.benchmarks;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.HistoryConfig;
import com.rivanne.protocol.OrderRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The alternative to the history's index: one RocksDB for an event loop, from a request's key to
 * its terms. Like the history, it skips the lookup of a rising ID, has Bloom filters, and has no
 * WAL of its own. Writes are batched.
 */
final class RocksDbIndex implements DuplicateIndex {
  private static final double MEMTABLE_FILTER_SHARE = 0.03;

  static {
    RocksDB.loadLibrary();
  }

  private final Path directory = Files.createTempDirectory("rivanne-benchmark");
  private final BloomFilter filter =
      new BloomFilter(HistoryConfig.DEFAULT.layout().filterBitsPerId());
  private final Options options =
      new Options()
          .setCreateIfMissing(true)
          .setCompactionStyle(CompactionStyle.UNIVERSAL)
          .setCompressionType(CompressionType.NO_COMPRESSION)
          .setAllowConcurrentMemtableWrite(false)
          .setMemtableWholeKeyFiltering(true)
          .setMemtablePrefixBloomSizeRatio(MEMTABLE_FILTER_SHARE)
          .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter));
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final WriteBatch batch = new WriteBatch();
  private final ByteWriter buffer = new ByteWriter();
  private final long[][] highestIdsByShard;
  private final RocksDB database;

  RocksDbIndex(int shardCount) throws IOException, RocksDBException {
    highestIdsByShard = new long[shardCount][Venue.FIRM_COUNT + 1];
    database = RocksDB.open(options, directory.toString());
  }

  @Override
  public int addRequests(int shard, RequestRecord[] records, int recordCount) {
    try {
      for (int index = 0; index < recordCount; index++) {
        addIfAbsent(highestIdsByShard[shard], records[index].getRequest());
      }
      database.write(writeOptions, batch);
      return recordCount - batch.count();
    } catch (RocksDBException e) {
      throw new IllegalStateException("RocksDB failed in " + directory, e);
    } finally {
      batch.clear();
    }
  }

  @Override
  public void close() throws IOException {
    database.close();
    batch.close();
    writeOptions.close();
    options.close();
    filter.close();
    PathUtils.deleteDirectory(directory);
  }

  private void addIfAbsent(long[] highestIds, OrderRequest request) throws RocksDBException {
    byte[] key = encodeKey(request);
    long number = request.getClientOrderId().getNumber();
    if (number > highestIds[request.getFirm()]) {
      highestIds[request.getFirm()] = number;
    } else if (database.get(key) != null) {
      return;
    }
    batch.put(key, encodeTerms(request));
  }

  private byte[] encodeKey(OrderRequest request) {
    buffer.clear();
    buffer.writeVarInt(request.getInstrumentId());
    buffer.writeVarInt(request.getFirm());
    request.getClientOrderId().writeTo(buffer);
    return buffer.toByteArray();
  }

  private byte[] encodeTerms(OrderRequest request) {
    buffer.clear();
    buffer.writeByte(request.getAttributes());
    request.getOriginalClientOrderId().writeTo(buffer);
    buffer.writeVarLong(request.getPrice());
    buffer.writeVarLong(request.getQuantity());
    return buffer.toByteArray();
  }
}
