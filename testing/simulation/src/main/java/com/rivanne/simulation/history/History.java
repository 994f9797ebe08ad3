package com.rivanne.simulation.history;

import com.rivanne.cluster.control.ChangeRecord;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.OrderIds;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Everything that the clients of one run sent and received. */
public final class History {
  /** A period in which no replica of any shard could reach another. */
  public record Outage(long startTimeNs, long endTimeNs) {}

  private final Map<Request.Key, List<Submission>> submissionsByKey = new LinkedHashMap<>();
  private final List<Lookup> lookups = new ArrayList<>();
  private final RequestDays tradingDays = new RequestDays();
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final List<Outage> outages = new ArrayList<>();
  private final Map<Integer, Long> seenSequenceByShard = new HashMap<>();

  private final Map<String, BulkCancel> bulkCancelsByDescription = new LinkedHashMap<>();
  private final List<Restriction> restrictions = new ArrayList<>();
  private final List<AuctionEpisode> auctionEpisodes = new ArrayList<>();
  private final List<ChangeRecord> appliedChanges = new ArrayList<>();
  private final BustHistory busts = new BustHistory();

  /** Returns the cancel with {@code description}, which this attempt starts if it is the first. */
  public BulkCancel startBulkCancel(
      String description, CancelCause cause, Predicate<Report> scope, long timeNs) {
    return bulkCancelsByDescription.computeIfAbsent(
        description, _ -> new BulkCancel(description, cause, scope, timeNs));
  }

  public Collection<BulkCancel> getBulkCancels() {
    return bulkCancelsByDescription.values();
  }

  public void addRestriction(Restriction restriction) {
    restrictions.add(restriction);
  }

  public List<Restriction> getRestrictions() {
    return restrictions;
  }

  public void addAuctionEpisode(AuctionEpisode episode) {
    auctionEpisodes.add(episode);
  }

  public List<AuctionEpisode> getAuctionEpisodes() {
    return auctionEpisodes;
  }

  public void addAppliedChange(ChangeRecord change) {
    appliedChanges.add(change);
  }

  public List<ChangeRecord> getAppliedChanges() {
    return appliedChanges;
  }

  public BustHistory getBusts() {
    return busts;
  }

  public RequestDays getTradingDays() {
    return tradingDays;
  }

  public void addSubmission(Submission submission) {
    submissionsByKey
        .computeIfAbsent(submission.request().key(), _ -> new ArrayList<>())
        .add(submission);
  }

  public void addLookup(Lookup lookup) {
    lookups.add(lookup);
  }

  public void addSubscription(Subscription subscription) {
    subscriptions.add(subscription);
  }

  public void addOutage(Outage outage) {
    outages.add(outage);
  }

  public void recordSeenSequence(int shard, long sequence) {
    seenSequenceByShard.merge(shard, sequence, Math::max);
  }

  public long getSeenSequence(int shard) {
    return seenSequenceByShard.getOrDefault(shard, 0L);
  }

  /** Returns the submissions with {@code key}, in the order of their results. */
  public List<Submission> getSubmissions(Request.Key key) {
    return submissionsByKey.getOrDefault(key, List.of());
  }

  /** Returns the order ID that a result has given for {@code key}, or {@link OrderIds#NONE}. */
  public long findOrderId(Request.Key key) {
    return getSubmissions(key).stream().mapToLong(Submission::orderId).max().orElse(OrderIds.NONE);
  }

  public Collection<Request.Key> getKeys() {
    return submissionsByKey.keySet();
  }

  public List<Lookup> getLookups() {
    return lookups;
  }

  public List<Subscription> getSubscriptions() {
    return subscriptions;
  }

  /** Returns when a request with {@code key}, which must have a result, was first submitted. */
  public long getFirstStartTimeNs(Request.Key key) {
    return getSubmissions(key).stream().mapToLong(Submission::startTimeNs).min().orElseThrow();
  }

  public boolean isWithinOutage(long startTimeNs, long endTimeNs) {
    return outages.stream()
        .anyMatch(outage -> startTimeNs > outage.startTimeNs() && endTimeNs < outage.endTimeNs());
  }
}
