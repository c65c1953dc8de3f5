# B624: `retire` trusted the page cache

**Found by.** An independent review by a model, on real processes of 8c22211a.

**How it showed.** A bit flipped on the disk of the only other holder, while the file was cached. `retire` exited with 0, and no sound copy was left. The same held for a managed copy.

**Cause.** Every attached file was checked through the ordinary reader, which uses the cache, and prefers any managed copy to the user's own.

**Fix.** `VerifyInputs` reads the user's own file with `O_DIRECT`, and nothing else. A retirement asks about a managed copy as it does about any stored file. Trims, scrubs and repeated attaches use the same question, so a managed copy no longer vouches for a changed own one there either.

**Test.** `a_retirement_does_not_count_on_an_attached_file_that_is_sound_only_in_the_page_cache` and `a_retirement_replaces_managed_copies_that_are_sound_only_in_the_page_cache`.

**Cost.** Those readings always go to the disk. All holders of a replicated file now read at once, not in turn.
