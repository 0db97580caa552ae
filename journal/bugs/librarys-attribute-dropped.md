# An attribute that could not be saved was dropped from a library's object

**Found by** reading the code of [the whole restore](../whole-restore.md).

**How it showed.** A pass put a generator on a layer of torch's. A resume lost it, and the count beside it, and named neither.

**Cause.** The object's `state_dict` was taken to answer for all of it.

**Fix.** That exception is gone: the generator is named, and the count is saved. The wrapper that a scheduler puts on an optimizer's `step` is left out.

**Cost, and what is left.** A long job with such an attribute is refused at a resume.

**Test.** `test_what_cannot_be_saved_on_a_librarys_layer_is_named`.
