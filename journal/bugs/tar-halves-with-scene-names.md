# Halves of samples passed for whole if only one set was packed by place

**Found by** an independent test of records. 0.5.0 has it too.

**How it showed.** Images in order and masks shuffled, with keys such as `img_scene7_012` or `aachen_000012_seg`, were indexed as 3,000 whole samples.

**Cause.** The words of the keys split the ordered set by city, so no part held nine in ten of the masks. And with over 256 archives, the probe's stems were cut archive by archive.

**Fix.** Sets are also compared by the words of their paths alone. The probe also seeks a key's numbers, which do not depend on its neighbours.

**Cost.** More large corpora that reuse numbers have all their keys compared. That was not measured.

**What is left.** With over 256 archives, keys that have no digit can still miss the probe.

**Test.** `test_halves_are_found_though_only_one_is_packed_by_place`, whose two cases failed before. The script that showed it passes.
