# A pool's newcomers began the program again at each change

Fixed, and never released. Any arrival or loss changed the ranks or the world size of the invited machines, which restarted their workers. Those that were ready also waited for the rest.
[The bad hour](../churn.md) showed it, and has the mend. `test_a_machine_starts_the_program_once_and_holds_up_no_other` pins it.
