"""Mounts argv[2] at argv[1], for `stat` only. It always lists the names "intact" and "lost"."""

import ctypes
import errno
import sys
from ctypes import CFUNCTYPE, c_char_p, c_int, c_int64, c_void_p

# The indexes of two members of libfuse's `struct fuse_operations`.
GETATTR_INDEX, READDIR_INDEX = 0, 24
FillDirectory = CFUNCTYPE(c_int, c_void_p, c_char_p, c_void_p, c_int64, c_int)
libc = ctypes.CDLL(None)
libfuse = ctypes.CDLL(f"{sys.prefix}/lib/libfuse3.so")
backing_directory = sys.argv[2].encode()


@CFUNCTYPE(c_int, c_char_p, c_void_p, c_void_p)
def get_attributes(path, attributes, _file_info):
    return libc.stat(backing_directory + path, c_void_p(attributes)) and -errno.ENOENT


@CFUNCTYPE(c_int, c_char_p, c_void_p, FillDirectory, c_int64, c_void_p, c_int)
def read_directory(_path, buffer, fill_directory, *_):
    return sum(fill_directory(buffer, name, None, 0, 0) for name in (b"intact", b"lost"))


operations = (c_void_p * (READDIR_INDEX + 1))()
operations[GETATTR_INDEX] = ctypes.cast(get_attributes, c_void_p)
operations[READDIR_INDEX] = ctypes.cast(read_directory, c_void_p)
arguments = (c_char_p * 4)(b"mount", b"-f", b"-s", sys.argv[1].encode())
sys.exit(libfuse.fuse_main_real(4, arguments, operations, ctypes.sizeof(operations), None))
