package com.rivanne.storage;

/** A block of a {@link BlockLog}. It holds the keys from {@code key} up to the next block's key. */
public record Block(long key, byte[] payload) {}
