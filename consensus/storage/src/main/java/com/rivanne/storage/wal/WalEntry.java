package com.rivanne.storage.wal;

/** A recovered log entry. */
public record WalEntry(long index, long term, byte[] payload) {}
