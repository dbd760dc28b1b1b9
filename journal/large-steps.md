# Steps that exceed the memory limit
