package dev.gangway.runtime;

/** An event loop and the network that calls back on it. */
public record Environment(EventLoop loop, Network network) {}
