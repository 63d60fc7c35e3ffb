# Binding handles and pins to content

## Problem

A forked or unpickled copy of a version opened it again by number. After the restore of an older source, a
copy of the lost `tokens@2` read the bytes of the new `tokens@2`. A handle sent to another cluster did the
same, and a host registered its old pin on the new version.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Never reuse a number | Not sufficient: a restored source cannot know every number, and two clusters always share numbers |
| Put the epoch in the handle | Every `recover` would invalidate handles whose content is intact |
| A random id in the version record | Needs a migration for existing records |
| Hash the manifest root | Chosen. The root already authenticates every byte, is at most 4 KiB, and exists for old versions |

The client hashes the root that it is about to read, so an open needs no new request field and does not
trust the server's answer. A mismatch costs one pin that is released at once. Only the registration of an
old pin is checked by the metadata service. Caches needed no change: their keys are blob names and checksums.

## A second wrong answer

`not_found` had three meanings: no such key, the version could not be pinned after a fork, and a blob is
missing from the source. `key in version` returned `False` for all three, and Python raised
`FileNotFoundError`, which a caller may replace with a default value. The last two now have other codes.
