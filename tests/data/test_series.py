"""`index` remarks on a numbered series of files that lacks some, and still indexes the rest."""

import pytest

from samestep.data.discovery.series import gaps


@pytest.mark.parametrize(
    ("pattern", "numbers", "remarks"),
    [
        ("c4-train.{:05}-of-00004.json.gz", [0, 1, 2, 3], []),
        ("model-{:05}-of-00003.bin", [1, 2, 3], []),
        ("document-{:05}-of-00002.bin", [0, 1, 2], []),
        ("c4-train.{:05}-of-00004.json.gz", [0, 1, 3], [("c4-train.*-of-00004.json.gz", [2])]),
        ("a-{:02}-of-06.txt", [2, 3], [("a-*-of-06.txt", [0, 1, 4, 5])]),
        ("a-{:02}-of-03.txt", [1, 2], [("a-*-of-03.txt", [0])]),
        ("a-{:02}-of-02.txt", [0], [("a-*-of-02.txt", [1])]),
        ("v2/shard_{}.tar", [8, 9, 11], [("v2/shard_*.tar", [10])]),
        ("001_{:05}.parquet", [0, 1, 3], [("001_*.parquet", [2])]),
        ("{:02}.jsonl.bz2", [0, 2, 3], [("*.jsonl.bz2", [1])]),
        ("{:02}/data.txt", [0, 1, 3], [("*/data.txt", [2])]),
        ("t-{0:02}-of-03-{0}ab8c2e91f0d7733.pq", [0, 2], [("t-*-of-03-*.pq", [1])]),
        ("part-{0:05}-{0}9228dbb-4f37-4859-8746-a4def8d73ed7-c000.pq", [0, 1, 3], None),
        ("shard_{}.tar", [5, 6, 7], []),
        ("pg{}.txt", [11, 84, 1342], []),
        ("2024-{:02}-01.txt", [1, 2, 3], []),
        ("{}.txt", [20240130, 20240131, 20240201], []),
        ("{}.txt", [1, 10**30], []),
    ],
)
def test_gaps(pattern, numbers, remarks):
    found = gaps([pattern.format(number) for number in numbers], ())
    remarks = [("part-*-*-c000.pq", [2])] if remarks is None else remarks
    assert [(gap.series, [n for run in gap.missing for n in run]) for gap in found] == remarks


def test_a_file_that_was_left_out_on_purpose_is_not_missing():
    assert gaps(["0.txt", "1.txt", "3.txt"], ["2.txt", "b-0-of-9.txt"]) == []


def test_the_command_names_the_missing_files(shell):
    for number in (0, 1, 2, 5, 7):
        (shell.folder / f"c4.{number:05}-of-00008.txt").write_text(f"page {number}\n")
    lines = shell.run("index", ".", "--include", "*.txt", "-o", "c4.json").out.splitlines()
    assert "5 records" in lines[0]
    assert "  c4.*-of-00008.txt has 5 of its 8 files. Absent numbers: 3 to 4, 6" in lines


@pytest.mark.parametrize(
    ("pattern", "outer", "remarks"),
    [
        ("part-{}-{}.txt", [0, 1, 2], []),
        ("part-{}-{}.txt", [0, 1, 3], [("part-*-*.txt", [2])]),
        ("s_{}_of_4/{}.txt", [0, 1, 2], [("s_*_of_4/*.txt", [3])]),
    ],
)
def test_gaps_in_an_outer_number(pattern, outer, remarks):
    found = gaps([pattern.format(k, n) for k in outer for n in range(2 if k == 1 else 4)], ())
    assert [(gap.series, [n for run in gap.missing for n in run]) for gap in found] == remarks


@pytest.mark.parametrize("parts", [["", ".1"], [".0", ".1"], [".1"]])
def test_a_shard_in_numbered_parts_is_no_series_of_its_own(parts):
    names = [f"t-{n}-of-5{part}.jsonl" for n in range(5) for part in (parts if n == 2 else [""])]
    assert gaps(names, ()) == []
    assert gaps(names[:-1], ()) == [("t-*-of-5.jsonl", 4, [range(4, 5)], "files", None)]


def test_one_whole_series_does_not_fill_the_gap_of_another():
    names = [f"t-{n}-of-5.{part}.jsonl" for n in range(5) for part in range(2)]
    assert [gap.series for gap in gaps(names[:-1], ())] == ["t-*-of-5.1.jsonl"]


def test_a_series_that_lacks_both_ends_may_count_from_either(shell):
    for number in (1, 2):
        (shell.folder / f"a-{number}-of-3.txt").write_text(f"page {number}\n")
    said = shell.run("index", ".", "--include", "*.txt").out
    assert "has 2 of its 3 files. Absent numbers: 0 (or 3, if it counts from 1)" in said
