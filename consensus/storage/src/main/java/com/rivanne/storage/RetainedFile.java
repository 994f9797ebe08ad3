package com.rivanne.storage;

/** The first {@code length} bytes of an append-only file that a snapshot depends on. */
public record RetainedFile(String name, long length) {}
