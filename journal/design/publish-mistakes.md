# Mistakes in a publish or an import

## Problem

`publish` and `import` had a directory walk each. The import's was the source store's listing, which skips
special files and broken links, stops at 32 levels, and takes a missing directory for an empty one. The
publisher's found a link cycle only at the kernel's limit of 40 links. Of the first 47 cases of
`test_publish_mistakes.py`, 34 failed before the change; two of those crashed or misreported elsewhere (the
TOML parser, and a missing manifest page).

## Decisions

The rejected options were not built.

| Question | Chosen | Rejected |
|---|---|---|
| Finding a cycle | One scan for both commands. It refuses a directory whose real path contains an open one, so no file is uploaded twice | Inode numbers repeat across file systems, and miss `ln -s ..` until its siblings are uploaded. A separate first scan doubles the metadata requests of a large tree |
| An empty version | Refuse the directory, and the commit of a sole writer with neither objects nor a base | Refusing it only under retention still makes `latest` empty. Refusing every empty version would forbid removing the last object |
| Whether a removed key exists | Ask the base, then search the writer's own runs | A set of all written keys makes a writer's memory grow with their number |
| `--prefix ./x` | Normalize it to `x/` | Refusing such keys everywhere: keys are opaque, and S3 has them |
| Dotted TOML keys | Limit the dots of a file to 4,096 before parsing | Counting the parts of each key needs a second lexer. A limit for each line does not bound inline tables that span lines |

An empty directory stays valid with `--remove` and for the committer of other writers, because both were the
documented way to add nothing. A committer whose own directory is empty by mistake was therefore not detected,
until [the exemption was narrowed](../bugs/empty-committer-omits-its-files.md).

## Found on the way

- `publish --base` shared an object that was imported in place, so deleting the published directory lost
  acknowledged data. Such a file is now uploaded.
- `--attempt "$UNSET"` made a writer commit alone, and `--pin "$UNSET"` read `latest`.
- A file that became a directory since the base gave a version that `get` could not write.

## Configuration variants

80 variants of a node, a metadata and a source file (encodings, line ends, quoting, pasted text) gave no
crash. `--check` accepted 57, and refused 23 with the cause. The message for a quoted number did not mention
the quotes, and now does.

## Writes that timestamps miss

Timestamps miss writes through `mmap`, so `publish` and `import` read a file twice if it changed in the last hour or is on tmpfs, unless the kernel proves that it had no writer.
That proof needs a large file of the same user, on tmpfs, ext4, XFS or Btrfs.
