package dev.gangway.runtime.memory;

import com.sun.jna.Function;
import com.sun.jna.NativeLibrary;

/** Finds functions of the C library that Java 17 cannot call. */
final class NativeFunctions {
    private NativeFunctions() {}

    /** Throws a {@link LinkageError} if the platform has no function {@code name}. */
    static Function loadFunction(String name) {
        // By default JNA would create a directory in the user's home, and run ldconfig to find libraries.
        System.getProperties().putIfAbsent("jna.tmpdir", System.getProperty("java.io.tmpdir"));
        System.getProperties().putIfAbsent("jna.platform.library.path", "");
        return NativeLibrary.getProcess().getFunction(name);
    }
}
