from plot_delivery import DOCS_DIRECTORY, draw_plot


def test_committed_plot_shows_the_committed_data() -> None:
    assert (DOCS_DIRECTORY / "delivery.svg").read_text() == draw_plot()
