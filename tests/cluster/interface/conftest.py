import pytest

from tests.cluster.interface.status_page import open_status_page


@pytest.fixture
def page(cluster, tmp_path):
    with open_status_page(cluster, tmp_path) as page:
        yield page
