package com.rivanne.operator.read;

import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.history.BlocksPage;
import com.rivanne.cluster.history.BlocksRequest;
import com.rivanne.cluster.history.DigestPage;
import com.rivanne.cluster.history.DigestRequest;
import com.rivanne.cluster.history.EpochStartRequest;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.history.FillsPage;
import com.rivanne.cluster.history.FillsRequest;
import com.rivanne.cluster.history.HeadRequest;
import com.rivanne.cluster.history.HistoryArchived;
import com.rivanne.cluster.history.HistoryRequest;
import com.rivanne.cluster.history.HistoryResponse;
import com.rivanne.cluster.history.Refusal;
import com.rivanne.cluster.history.ShardHead;
import com.rivanne.operator.ArchivedException;
import com.rivanne.operator.GroupCaller;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.UnusableResponseException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Reads the history of one shard. A failure is an {@link OperatorException}. Thread-safe. */
public final class ShardClient implements ShardReader {
  private static final int PAGE_ROW_BYTES = 256 << 10;

  private final int shard;
  private final GroupCaller caller;

  /** Creates a client that fails over between all replicas. */
  public ShardClient(OperatorSession session, int shard, Duration timeout) {
    this.shard = shard;
    caller = new GroupCaller(session, shard, ServiceId.HISTORY, timeout);
  }

  /** Creates a client that asks only {@code nodeIds}, for up to {@code timeout} in each call. */
  public ShardClient(OperatorSession session, int shard, List<Integer> nodeIds, Duration timeout) {
    this.shard = shard;
    caller = new GroupCaller(session, shard, ServiceId.HISTORY, nodeIds, timeout);
  }

  @Override
  public int getShard() {
    return shard;
  }

  @Override
  public CompletableFuture<ShardHead> findEpochStart(long epoch) {
    return sendRequest(new EpochStartRequest(shard, epoch), ShardHead.class, _ -> true);
  }

  /** Returns stored blocks that advance toward {@code throughSequence}, which is committed. */
  public CompletableFuture<BlocksPage> readBlocks(long afterSequence, long throughSequence) {
    return sendRequest(
        new BlocksRequest(shard, afterSequence, throughSequence),
        BlocksPage.class,
        page -> page.throughSequence() > afterSequence);
  }

  @Override
  public CompletableFuture<ShardHead> readHead() {
    return sendRequest(new HeadRequest(shard), ShardHead.class, _ -> true);
  }

  /**
   * Returns the digest of the events after {@code afterSequence} through a committed sequence.
   * Needs an answer also for an empty range.
   */
  public CompletableFuture<Long> computeDigest(long afterSequence, long throughSequence) {
    return continueDigest(new DigestPage(afterSequence, 0), throughSequence);
  }

  @Override
  public CompletableFuture<FillsPage> readFills(
      long afterSequence, long throughSequence, FillSelection selection) {
    return readFills(afterSequence, throughSequence, selection, PAGE_ROW_BYTES);
  }

  CompletableFuture<FillsPage> readFills(
      long afterSequence, long throughSequence, FillSelection selection, int maxRowBytes) {
    return sendRequest(
        new FillsRequest(shard, afterSequence, throughSequence, selection, maxRowBytes),
        FillsPage.class,
        page -> page.throughSequence() > afterSequence);
  }

  private CompletableFuture<Long> continueDigest(DigestPage total, long throughSequence) {
    boolean isEmpty = total.throughSequence() >= throughSequence;
    return sendRequest(
            new DigestRequest(shard, total.throughSequence(), throughSequence),
            DigestPage.class,
            page -> isEmpty || page.throughSequence() > total.throughSequence())
        .thenCompose(
            page -> {
              var sum = new DigestPage(page.throughSequence(), total.digest() + page.digest());
              return sum.throughSequence() >= throughSequence
                  ? CompletableFuture.completedFuture(sum.digest())
                  : continueDigest(sum, throughSequence);
            });
  }

  private <T> CompletableFuture<T> sendRequest(
      HistoryRequest request, Class<T> responseType, Predicate<T> makesProgress) {
    return caller.sendRequest(
        request::writeTo,
        frame -> {
          HistoryResponse response = HistoryResponse.readFrom(frame);
          if (response instanceof Refusal refusal) {
            throw new UnusableResponseException(refusal.reason());
          }
          if (response instanceof HistoryArchived archived) {
            throw new ArchivedException(archived.archivedEpoch());
          }
          T typedResponse = UnusableResponseException.requireType(response, responseType);
          if (!makesProgress.test(typedResponse)) {
            throw new UnusableResponseException("the replica has not caught up with " + request);
          }
          return typedResponse;
        });
  }
}
