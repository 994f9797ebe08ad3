package com.rivanne.node.matching;

import com.rivanne.cluster.shard.LeadershipNotice;
import com.rivanne.cluster.status.Activity;
import com.rivanne.codec.ByteReader;
import com.rivanne.matching.ResultListener;
import com.rivanne.matching.ShardConfig;
import com.rivanne.matching.ShardEntries;
import com.rivanne.matching.ShardState;
import com.rivanne.node.checkpoint.CheckpointProposer;
import com.rivanne.node.control.CommandProposer;
import com.rivanne.node.control.ControlsPublisher;
import com.rivanne.node.control.DisconnectWatcher;
import com.rivanne.node.control.GatewayFence;
import com.rivanne.node.control.SplitBooker;
import com.rivanne.node.marketdata.MarketPublisher;
import com.rivanne.replication.Replica;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.OffloadableConnection;

/**
 * Everything that a replica keeps only while it leads a shard in one term on one event loop. None
 * of it is replicated: it is discarded with the leadership, and gateways resend their unanswered
 * batches to the next leader. Owned by the shard's event loop.
 */
final class ShardLeader {
  private final Replica replica;
  private final ShardState state;
  private final Activity activity;
  private final int shard;
  private final long term;
  private final long tenure;
  private final RequestPipeline pipeline;
  private final ReportFeeds feeds;
  private final ShardReads reads;
  private final ReportScanner reportScanner;
  private final DayPublisher dayPublisher;
  private final CheckpointProposer checkpoints;
  private final MarketPublisher marketPublisher;
  private final GatewayFence fence;
  private final CommandProposer commands;
  private final ControlsPublisher controlsPublisher;
  private final DisconnectWatcher disconnects;
  private final TimeCorrector timeCorrector;

  /** Proposes {@code shardConfig} first, if the shard has no configuration yet. */
  ShardLeader(
      MatchingContext context,
      Replica replica,
      long tenure,
      ShardState state,
      ShardConfig shardConfig) {
    EventLoop loop = context.loop();
    MatchingConfig config = context.config();
    this.replica = replica;
    this.state = state;
    this.activity = context.activity();
    this.shard = replica.getGroupId();
    this.term = replica.getTerm();
    this.tenure = tenure;
    this.pipeline =
        new RequestPipeline(
            loop,
            context.shardService().getOtherLoops(),
            context::getStampTimeUs,
            context.activity(),
            replica,
            context.sealer()::isLedgerSpaceLow,
            state,
            config);
    this.feeds = new ReportFeeds(state, config, context.shardService().getReportRouter());
    this.checkpoints =
        new CheckpointProposer(
            loop, replica, state.getCheckpoints(), ShardEntries::encodeSwapCheckpoint);
    this.marketPublisher =
        new MarketPublisher(
            replica, state, config.reportFrameBytes(), config.maxLinkBacklogBytes());
    this.fence =
        new GatewayFence(
            loop, shard, state.getRevocations().getTokenIds(), pipeline::captureBacklog);
    var splits = new SplitBooker(loop, context.cluster(), context::getStampTimeUs, replica, state);
    this.commands = new CommandProposer(context::getStampTimeUs, replica, state, fence, splits);
    this.controlsPublisher = new ControlsPublisher(shard, tenure, state.getCommands(), shardConfig);
    this.disconnects =
        new DisconnectWatcher(
            context::getStampTimeUs,
            replica,
            state.getCommands().getSessions(),
            context.shardService().getPresence());
    this.timeCorrector = new TimeCorrector(loop, context.clock(), replica, state);
    this.reads = new ShardReads(loop, replica, state);
    this.reportScanner = new ReportScanner(loop, state.getHistory(), config.reportFrameBytes());
    this.dayPublisher = new DayPublisher(shard, state);
    state.getHistory().setLiveTarget(feeds);
    timeCorrector.checkTime();
    pipeline.start(state.isConfigured() ? null : ShardEntries.encodeConfigure(shardConfig));
  }

  int getShard() {
    return shard;
  }

  long getTenure() {
    return tenure;
  }

  /** Returns whether the replica still leads in this term. */
  boolean isCurrent() {
    return replica.isLeader() && replica.getTerm() == term;
  }

  RequestPipeline getPipeline() {
    return pipeline;
  }

  MarketPublisher getMarketPublisher() {
    return marketPublisher;
  }

  GatewayFence getFence() {
    return fence;
  }

  CommandProposer getCommands() {
    return commands;
  }

  CheckpointProposer getCheckpoints() {
    return checkpoints;
  }

  ReportScanner getReportScanner() {
    return reportScanner;
  }

  ShardReads getReads() {
    return reads;
  }

  void checkTime() {
    if (isCurrent()) {
      timeCorrector.checkTime();
    }
  }

  GatewayChannel openChannel(OffloadableConnection connection, int linkIndex) {
    // The day comes first, because a new gateway accepts logons once it has the controls.
    dayPublisher.addConnection(connection);
    fence.addConnection(connection);
    controlsPublisher.addConnection(connection);
    new LeadershipNotice(shard, tenure, true).send(connection);
    return new GatewayChannel(
        this, connection, feeds.openFeed(shard, connection, linkIndex), activity);
  }

  void closeChannel(GatewayChannel channel) {
    pipeline.getAdmission().removeChannel(channel);
    fence.removeConnection(channel.getConnection());
    feeds.closeFeed(channel.getFeed());
    controlsPublisher.removeConnection(channel.getConnection());
    dayPublisher.removeConnection(channel.getConnection());
    marketPublisher.closeFeed(channel.getConnection());
    new LeadershipNotice(shard, tenure, false).send(channel.getConnection());
  }

  /** Applies a committed entry as {@link ShardState#applyEntry} does, and sends its output. */
  boolean applyEntry(long index, long entryTerm, ByteReader payload) {
    boolean awaited = entryTerm == term && pipeline.isOldestProposal(index);
    if (awaited) {
      pipeline.onApplyAttempt();
    }
    boolean applied =
        state.applyEntry(payload, awaited ? pipeline.getResults() : ResultListener.DISCARD);
    pipeline.sendResults();
    if (awaited && applied) {
      pipeline.onProposalApplied();
    }
    if (applied) {
      controlsPublisher.publishChanges();
      commands.onEntryApplied(index, entryTerm);
    }
    if (!awaited) {
      dayPublisher.publishChanges();
      // A close of the day discards the searches that held requests wait for.
      pipeline.getAdmission().requestResume();
    }
    feeds.flushFeeds();
    marketPublisher.flushFeeds();
    checkpoints.answerSwaps(index);
    reads.onEntryApplied(index);
    return applied;
  }

  void stop() {
    pipeline.stop();
    fence.stop();
    commands.stop();
    disconnects.stop();
    reads.stop();
    reportScanner.stop();
    marketPublisher.stop();
    state.getHistory().setLiveTarget(null);
  }
}
