package com.rivanne.fix.reports;

/**
 * An order's state from a query, which reflects none of its reports after {@code reportSequence}.
 */
public record FoundOrder(TrackedOrder order, long reportSequence, int tradingDay) {}
