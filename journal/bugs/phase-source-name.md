# A later phase's records had an earlier phase's name

**Found by.** an independent test of the data connectors.

**How it showed.** Records of `web.json` in a later mixture were named `corpus`, after the first
phase's manifest of the same content.

**Cause.** Phases kept one `Source`, name included, for equal content.

**Fix.** Names are looked up in the step's own phase. The reverse fault is mended too: under version
2 of the order, the same records with other `--lanes` go on with their pass. `Manifest.place` has no
step, and still gives the first name.

**Test.** `test_a_phase_names_its_own_sources` and the property test beside it, in
`tests/data/test_block_promises.py`.

**Cost.** None known.
