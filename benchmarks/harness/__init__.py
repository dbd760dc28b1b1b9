"""The benchmark command. It uses only the public command line, so it works with every commit."""
