# Two copies of libstdc++ in one process

With the wheel, `import tidepool, torch` and `import tidepool, jax` crashed, and the reverse orders worked.
Tests missed it because they imported the checkout, which shares the environment's libstdc++.

A unique soname does not separate two copies: the loader merges `STB_GNU_UNIQUE` symbols across the process,
even with `RTLD_LOCAL`, and a copy in the global scope interposes on the other.

| Option | Result |
|---|---|
| Use the system's libstdc++ | Not built: code from GCC 15 needs a newer one than Debian 12 has |
| Link it statically | Not built: spdlog, fmt, pugixml and prometheus-cpp are shared libraries that need it too |
| `RTLD_DEEPBIND` | Not built: it does not cover unique symbols, and bypasses a preloaded `malloc` |
| Rename the wheel's C++ symbols with `patchelf --rename-dynamic-symbols` | Chosen. Both orders work with torch 2.13 and with jax |

The tarball keeps its symbols, since `libtidepool` exchanges standard library objects with its caller.
nanobind shares exception translators among extensions, so the module has its own `NB_DOMAIN`. CI now imports
the installed wheel in every Python test.
