# An assignment to a parameter's `.data` was taken for a carried optimizer

**How it showed.** A loop that calls `vector_to_parameters` was told that it carries `optimizer` outside `state`. Its resume had the right bits.

**Cause.** The census knows a tensor by its layout too. With another offset or other strides, the parameter counted as a new one, and so the optimizer's list of them had changed.
A first guess, `p.data = p.data * 0.5`, did not show it, since that keeps the layout.

**Fix.** A tensor that lies in the state is known by its identity alone.

**Test.** `test_an_assignment_to_data_is_not_taken_for_a_carried_optimizer`, which failed before the fix.
