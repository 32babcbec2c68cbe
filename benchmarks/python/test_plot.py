from pathlib import Path

import pytest
from plot import PLOTS, draw_plot

PLOT_DIRECTORY = Path(__file__).resolve().parents[2] / "docs" / "plots"
BLOCK_COLUMNS = "label,index,due_node_count,floor_ms,two_thirds_ms,last_node_ms"


def draw_text(csv_path: Path, csv_text: str) -> str:
    csv_path.write_text(csv_text)
    draw_plot(csv_path)
    return csv_path.with_suffix(".svg").read_text()


@pytest.mark.parametrize("name", PLOTS)
def test_draws_committed_rows_reproducibly(name: str, tmp_path: Path) -> None:
    csv_text = (PLOT_DIRECTORY / f"{name}.csv").read_text()
    svg_text = draw_text(tmp_path / f"{name}.csv", csv_text)
    assert ">deadline<" in svg_text
    assert draw_text(tmp_path / f"{name}.csv", "\ufeff" + csv_text.replace("\n", "\r\n")) == svg_text


def test_shows_undelivered_witness(tmp_path: Path) -> None:
    assert "900 / inf" in draw_text(tmp_path / "cases.csv", "label,floor_ms,median_ms,worst_ms\nhard/a,617,900,inf")
    assert ">never<" in draw_text(tmp_path / "blocks.csv", f"{BLOCK_COLUMNS}\nreference,0,9,617,700,inf")


def test_names_missing_run(tmp_path: Path) -> None:
    with pytest.raises(SystemExit, match="no rows with the label 'reference'"):
        draw_text(tmp_path / "blocks.csv", f"{BLOCK_COLUMNS}\nsentries,0,9,617,700,800")


def test_names_missing_column(tmp_path: Path) -> None:
    with pytest.raises(SystemExit, match="lacks the column 'worst_ms'"):
        draw_text(tmp_path / "cases.csv", "label,floor_ms,median_ms\nhard/a,617,900")
