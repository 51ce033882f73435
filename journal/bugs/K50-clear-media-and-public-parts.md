# K50: `premiere` accepted clear media and keys, and a premium rendition's parts were public

Found by a tester (a model), against the unchanged commands.

**Cause.** Both commands looked only at segments. `premiere` read the playlists of video and audio tracks, so it missed I-frame playlists, subtitles and a key in the top playlist.
`publish` put `EXT-X-PART` files into the public auxiliary track, although they hold the same media as the segments.

**Fix.** `premiere` checks every playlist that the manifest lists, and their parts. A session key is checked like any key, and does not count as encryption. `publish` moves the files
that only premium playlists list as parts to a premium auxiliary track. Origins and viewers of earlier releases already treat every premium track alike, so the format is unchanged.

**Cost.** A title that is already published keeps its public parts until it is published again. A premiere cannot have clear subtitles.

**Tests.** `TestEveryPlaylistOfTheTitleIsChecked` and `TestPartsOfAPremiumRenditionArePremium`.

**After a second test.** A tester (a model) got clear trick play past the first fix, in an MPD and in a playlist without the extension `.m3u8`. `premiere` now follows each rendition's URI, and
refuses any file of the manifest that no checked HLS playlist lists (`TestClearTrickPlayIsFoundUnderAnyName`). An MPD can thus share only the files of the HLS playlists.
