# Reading HLS playlists

## Problem

`publish` must list exactly the bytes that a player will ask for. A range that it misses fails only during playback.

## Options

| library | finding |
| --- | --- |
| `grafov/m3u8` | Not tried: as far as we know it is no longer maintained |
| `Eyevinn/hls-m3u8` | Could not be downloaded here |
| `bluenviron/gohlslib` v2.4.9, `pkg/playlist` | Maintained, and that package has no other dependencies. Chosen |

Reading its source showed that `playlist.Media` is made for the live streams that the library itself plays:

- it keeps only the last `EXT-X-MAP`, so earlier init sections would silently go unhashed;
- it refuses `METHOD=SAMPLE-AES-CTR` (CENC), `EXTINF:0`, a target duration of 0 and versions above 10;
- `playlist.Multivariant` ignores I-frame playlists, and refuses a blank line or comment before a variant's URI.

Rewriting each playlist until `playlist.Media` accepts it would take more code than walking the lines. So media playlists are
walked line by line with the library's attribute and byte-range parsers, which also gives every error a line number. The
multivariant parser is used whole, on the lines that it handles.

## Checks

Eleven text variants (line ends, byte order mark, blank lines, trailing spaces) were made of both a multivariant and a media
playlist. Nine of each gave the same media tracks. CR-only line ends, which RFC 8216 forbids, and an empty file are refused by name.

`watch` answers 403 to the *playlist* of a locked premium rendition although the origin serves it. ffmpeg opens every rendition at
the start. It skips a failed playlist and plays the others (checked with 5.1); it is expected to give up on a failed first segment.
